"""Shared helpers for the tests of protocol limits."""

import asyncio
import socket

import aiomqtt

from tests.support.adapters.fixtures import (
    build_object,
    build_result,
)

HOST = "127.0.0.1"


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex((HOST, port)) == 0


async def generate_results(_):
    while True:
        yield build_result([build_object("car", 0, 0)])
        await asyncio.sleep(0.1)


async def copy_stream(reader, writer):
    while data := await reader.read(4096):
        writer.write(data)


async def read_bridge_state(port):
    async with aiomqtt.Client(HOST, port) as broker, asyncio.timeout(30):
        await broker.subscribe("test/bridge")
        return (await anext(broker.messages)).payload
