"""Runs each script of this directory as a test that is expected to fail. A script exits 0 once its bug is fixed."""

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


@pytest.mark.xfail(reason="a known issue of the README")
@pytest.mark.parametrize("script", SCRIPTS, ids=[script.stem for script in SCRIPTS])
def test_known_issue(script: Path) -> None:
    with subprocess.Popen([sys.executable, "-B", script, os.environ["PALLAS"]], start_new_session=True) as process:
        try:
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
