"""Shows how much slower a small piece of the frame path runs after a pause of a few milliseconds.

python -m experiments.cold_caches
"""

import time

import numpy as np

from polefuse.server.transport.channel import ChannelOffer
from polefuse.server.transport.endpoint import Endpoint


def spin_for(duration_s):
    end_s = time.perf_counter() + duration_s
    while time.perf_counter() < end_s:
        pass


def time_exchange_us(endpoints):
    """Send 16 kB in each direction, without sockets."""
    start_s = time.perf_counter()
    for sender, receiver in (endpoints, endpoints[::-1]):
        sender.queue_message(0, 0, bytes(16_000))
        for _, (packets, _) in sender.take_bursts(1):
            receiver.receive_packets(1, packets)
    return (time.perf_counter() - start_s) * 1e6


def main():
    offers = [ChannelOffer(end, bytes([end]) * 16, 1 << 20) for end in (0, 1)]
    endpoints = Endpoint(), Endpoint()
    for end, endpoint in enumerate(endpoints):
        endpoint.open_channel(0, offers[end], offers[1 - end])
    for pause in (time.sleep, spin_for):
        for duration_ms in (0, 1, 5, 30):
            samples_us = []
            for _ in range(40):
                pause(duration_ms / 1000)
                samples_us.append([time_exchange_us(endpoints) for _ in range(2)])
            first_us, second_us = np.median(samples_us, axis=0)
            print(f"{pause.__name__} {duration_ms} ms: {first_us:.0f} us, then {second_us:.0f} us")


if __name__ == "__main__":
    main()
