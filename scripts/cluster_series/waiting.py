"""Polling with a timeout."""

import time
from collections.abc import Callable

START_TIMEOUT_SECONDS = 120


def wait_until(is_done: Callable[[], bool], description: str, timeout_seconds: float = START_TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s while waiting for {description}")
        time.sleep(0.05)
