"""The commands of an administrator start without the second that importing Numba takes."""

import subprocess
import sys


def test_administration_commands_do_not_import_numba():
    names = ("site", "keys", "status", "backup", "map")
    modules = ", ".join(f"polefuse.cli.{name}" for name in names)
    program = f"import sys, {modules}; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program]).returncode == 0
