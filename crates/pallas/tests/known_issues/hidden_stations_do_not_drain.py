"""Expected: a site with slow phones that cannot hear each other saves their backlogs within 30 s.
Actual: in about a third of the runs, some are still unsaved then.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[4] / "scenarios/write-path/hidden-slow.toml"

with tempfile.TemporaryDirectory() as directory:
    subprocess.run([sys.argv[1], "lab", "run", SCENARIO, "--output", f"{directory}/output"], check=True)
