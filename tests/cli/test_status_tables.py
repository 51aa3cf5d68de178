import pytest
import typer

from polefuse.admin.site_status import SectorSummary, SiteSummary
from polefuse.admin.survival import LossForecast
from polefuse.cli import status


def test_long_tables_keep_the_rows_that_need_an_operator(monkeypatch, capsys, tmp_path):
    sectors = [SectorSummary(f"S{index}", 3, "n0", 1.0, 0, 0) for index in range(540)]
    sectors[400].ready_replica_count, sectors[500].abstaining_count = 2, 4
    losses = [LossForecast(f"node n{index}", index != 90, 0, 50) for index in range(100)]
    summary = SiteSummary([], sectors, [], [*losses, LossForecast("zone a", True, 0, 40)])
    monkeypatch.setattr(status, "fetch_site_summary", lambda _: summary)
    with pytest.raises(typer.Exit):
        status.run_command(tmp_path)
    _, sector_lines, loss_lines, _ = map(str.splitlines, capsys.readouterr().out.split("\n\n"))
    assert [line.split()[0] for line in sector_lines[1:4]] == ["S400", "S500", "S0"]
    assert sector_lines[31:] == ["the worst 30 of 540; --json lists all"]
    assert [line.split()[1] for line in loss_lines[1:4]] == ["a", "n90", "n0"]
