# generate-bindings appends this file to pallas.py.

import atexit
import sys
import time
import traceback


@atexit.register
def _wait_for_callbacks() -> None:
    """Waits for the library's threads to return from Python, because finalizing the interpreter would abort them."""
    while any(
        frame.f_code.co_name == "_uniffi_continuation_callback"
        for top_frame in sys._current_frames().values()
        for frame, _ in traceback.walk_stack(top_frame)
    ):
        time.sleep(0.001)
