"""Runs each script of this directory as a test that is expected to fail. A script exits 0 once its bug is fixed.

The scripts of ../recovery use the same harness, and must pass.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

TIMEOUT_SECONDS = 300
HARNESS_MODULES = {"local_site", "support", "test_known_issues"}
SCRIPTS = sorted(path for path in Path(__file__).parent.glob("*.py") if path.stem not in HARNESS_MODULES)
RECOVERY_SCRIPTS = sorted(Path(__file__).parent.parent.glob("recovery/*.py"))


@pytest.mark.xfail(reason="a known issue of the README")
@pytest.mark.parametrize("script", SCRIPTS, ids=[script.stem for script in SCRIPTS])
def test_known_issue(script: Path) -> None:
    run_script(script)


@pytest.mark.parametrize("script", RECOVERY_SCRIPTS, ids=[script.stem for script in RECOVERY_SCRIPTS])
def test_recovery(script: Path) -> None:
    run_script(script)


def run_script(script: Path) -> None:
    command = [sys.executable, "-B", str(script), os.environ["PALLAS"]]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
