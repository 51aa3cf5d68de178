import asyncio

from audit.site_changes import load_commands, run_commands


def test_commands_run_in_order_and_report_their_exit_status(tmp_path):
    path = tmp_path / "commands.txt"
    path.write_text("0 echo first\n\n0.5 echo second >&2; exit 3\n")

    async def collect_results():
        return [fields[2:] async for fields in run_commands(load_commands(path), 0)]

    assert asyncio.run(collect_results()) == [(0, "first\n"), (3, "second\n")]
