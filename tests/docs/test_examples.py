"""The manual's examples must use the commands, options and formats that exist."""

import ast
import json
import re
import shlex
import tomllib

import typer.main

from polefuse.cli.main import COMMAND_SUMMARIES, build_application
from polefuse.simulation.scenario_file import load_scenario
from tests.support.manual import MANUAL_PAGES, ROOT, list_inline_tokens, parse_page

PAGES = [ROOT / "README.md", *MANUAL_PAGES]


def list_code_blocks(language, pages=PAGES):
    return [token.content for page in pages for token in parse_page(page) if token.info == language]


def list_command_lines():
    """Return the arguments of each `polefuse` command in a shell block or in inline code."""
    texts = [block.replace("\\\n", "") for block in list_code_blocks("sh")] + [
        token.content
        for page in PAGES
        for token in list_inline_tokens(page)
        if token.type == "code_inline"
    ]
    pattern = r"(?:^|bin/|\| |do )polefuse ([a-z].*)"
    lines = re.findall(pattern, "\n".join(texts), re.MULTILINE)
    return [shlex.split(re.sub(r"\$\(.*?\)", "VALUE", line), comments=True) for line in lines]


def load_command(name):
    return typer.main.get_command(build_application(name)).commands[name]


def test_examples_use_existing_commands_and_options():
    command_lines = list_command_lines()
    assert len(command_lines) > 50
    for name, *arguments in command_lines:
        command = load_command(name)
        if hasattr(command, "commands") and arguments:
            command = command.commands[arguments[0]]
        names = {text for item in command.params for text in item.opts + item.secondary_opts}
        assert {text for text in arguments if text.startswith("--")} <= names, (name, arguments)


def test_manual_mentions_every_command():
    text = " ".join(page.read_text() for page in MANUAL_PAGES)
    for name in COMMAND_SUMMARIES:
        subcommands = getattr(load_command(name), "commands", [])
        for phrase in [f"{name} {subcommand}" for subcommand in subcommands] or [name]:
            assert re.search(rf"(`|polefuse ){phrase}\b", text), phrase


def test_code_blocks_parse():
    for source in list_code_blocks("python"):
        ast.parse(source)
    for source in list_code_blocks("toml"):
        tomllib.loads(source)
    for source in list_code_blocks("json"):
        json.loads(source if source.startswith("{") else f"{{{source}}}")


def test_scenario_example_loads(tmp_path):
    (source,) = list_code_blocks("toml", [ROOT / "docs/try/scenarios.md"])
    (tmp_path / "scenario.toml").write_text(source)
    assert load_scenario(str(tmp_path / "scenario.toml")).site.intersections == 50
