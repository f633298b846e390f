"""Shows the program's notes and progress on standard error."""

import shutil
import sys
import time

LOG_EVERY_SECONDS = 5
NOTEBOOK_COLUMNS = 120


class Display:
    """Progress is one line that is redrawn, on a terminal or in a notebook, and elsewhere a line every few seconds."""

    def __init__(self) -> None:
        self.redraws = sys.stderr.isatty() or "ipykernel" in sys.modules
        self.drawn = 0
        self.logged_at = time.monotonic()

    def note(self, text: str) -> None:
        self.clear()
        print(text, file=sys.stderr, flush=True)

    def progress(self, text: str) -> None:
        if self.redraws:
            text = text[: shutil.get_terminal_size((NOTEBOOK_COLUMNS, 0)).columns - 1]
            print("\r" + text.ljust(self.drawn), end="", file=sys.stderr, flush=True)
            self.drawn = len(text)
        elif time.monotonic() - self.logged_at >= LOG_EVERY_SECONDS:
            self.logged_at = time.monotonic()
            self.note(text)

    def clear(self) -> None:
        if self.drawn:
            print("\r" + " " * self.drawn, end="\r", file=sys.stderr, flush=True)
            self.drawn = 0
