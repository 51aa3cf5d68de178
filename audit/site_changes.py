"""Runs an administrator's commands during a recording, and checks that they took effect."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from audit.history import Command, History, Violation

NODE_REMOVAL = re.compile(r"site (?:drain|remove|replace)-node (\d+)")
BUDGET_CHANGE = re.compile(r"site set-budget (\d+) ([\d.]+)")


def load_commands(path: Path) -> list[tuple[float, str]]:
    """Parse lines of the form "SECONDS SHELL_COMMAND"."""
    lines = [line.split(maxsplit=1) for line in path.read_text().splitlines() if line.strip()]
    return [(float(offset_s), text) for offset_s, text in lines]


async def run_commands(commands: list[tuple[float, str]], start_s: float) -> AsyncIterator[tuple]:
    """Start each command at its offset from start_s, or when the previous one has exited.

    Yield its text, duration in seconds, exit status and output.
    """
    for offset_s, text in commands:
        await asyncio.sleep(start_s + offset_s - time.time())
        started_s = time.monotonic()
        process = await asyncio.create_subprocess_shell(
            text, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        try:
            output, _ = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        yield text, round(time.monotonic() - started_s, 1), process.returncode, output.decode()


def has_taken_effect(command: Command, history: History) -> bool:
    """Compare the topology after command with its arguments, which must be IDs, not names."""
    if match := NODE_REMOVAL.search(command.text):
        return all(int(match[1]) not in nodes for _, _, nodes in command.sectors)
    if match := BUDGET_CHANGE.search(command.text):
        return [int(match[1]), float(match[2])] in [sector[:2] for sector in command.sectors]
    return "site add-intersections" not in command.text or bool(history.first_frames)


def check_commands(history: History) -> Iterator[Violation]:
    for command in history.commands:
        if command.exit_status:
            yield Violation("command failed", f"{command.text}: {command.output}")
        elif not has_taken_effect(command, history):
            yield Violation("command without effect", f"{command.text}: {command.sectors}")
    for text in history.scheduled_commands[len(history.commands) :]:
        yield Violation("command unfinished", text)
