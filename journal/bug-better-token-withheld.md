# A pole withheld its only good token of a road user

**Found by** a tester model, on real processes, in two forms.

- A visible camera scored three road users 0.55 amid clutter, and a thermal one on the same pole 0.95, 50 ms earlier. Each was absent from 82 to 95% of the results.
  Of two likely tokens the agent sent the newer, which fusion took for that sensor's clutter. Now the more salient one wins, unless both have 0.8. Each is then absent only from its first one or two results.
- A camera and a radar both reported 34 cars, and the camera also a pedestrian at 0.8, who was absent from 599 of 599 results. The agent kept the 64 most salient tokens, which were all cars.
  If the likely tokens do not fit, it now drops an object's second token first. Only mutually nearest tokens count as one object, or a pedestrian beside a car would pair with the car. The pedestrian is then absent from 1 of 499.

**Cost.** Between scores of 0.5 and 0.8, a token can be up to an image older. The second pole is still named as `truncated`.

**Tests.** `tests/pole/test_token_choice.py`.
