# MQTT read as an empty road, or lost its results

Covers `mqtt-incomplete-reads-empty`, `mqtt-orphaned-result-status` and `mqtt-latency-step-collapse`.
A tester model found them with Mosquitto and a real cluster.

| Symptom | Cause | Fix |
|---|---|---|
| An incomplete result without listed objects read as an empty road. | The bridge ignored `is_incomplete`. | The status is `incomplete`, also if an SDSM's limit of 256 objects cuts the list. It is published before that frame's SDSM, and `result` after it. |
| The retained `result` of an intersection that the bridge no longer followed stayed for good. | A session reset only its own statuses. | It reads all retained statuses under its prefix, and resets them before `online`. A stopping bridge resets its own. |
| After the round trip rose to 200 ms, 5 of 200 SDSMs arrived. | The flow control kept the lowest round trip of the session. | A batch of one event cannot fill a queue, so its time replaces the estimate. |

After a crash of both bridge and broker, the broker still serves one retained `online`. MQTT 3.1.1 has no
expiry, so the documented rule stays: `online` must keep arriving.

**Cost.** Two more round trips when a session starts, and the permission to subscribe. Without it, the status of an
intersection that was dropped from the list of a crashed bridge stays.

**Tests.** `tests/adapters/test_bridge.py`.
