"""Finds what a chat template does to a message's own text, for the type message of internal/inference."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from .modelfile import Json
from .samples import SAMPLES

# What Python's strip takes, and so Jinja's trim. The last is U+3000.
SPACES = "".join(c for c in map(chr, range(0x3001)) if c.isspace())
WORD = "CaplineMessage"


@dataclass(frozen=True)
class Message:
    # The characters that are dropped from each end.
    left: str
    right: str
    # With any of these texts in it, or with only white space if it needs text, the conversation is written in another way.
    switches: list[str]
    needs_text: bool

    def describe(self) -> Json:
        return {"TrimsLeft": self.left, "TrimsRight": self.right, "Switches": self.switches, "NeedsText": self.needs_text}


def probe(render: Callable[[str], str], literals: Iterable[str]) -> Message | None:
    """Takes the conversation for any text of one message, and the texts that the template could look for. Returns None if it edits ordinary text."""
    before, _, after = render(WORD).partition(WORD)
    left = "".join(c for c in SPACES if render(c + WORD) == before + WORD + after)
    right = "".join(c for c in SPACES if render(WORD + c) == before + WORD + after)

    def kept(*texts: str) -> bool:
        return all(render(text) == before + text.lstrip(left).rstrip(right) + after for text in texts)

    if not kept(*SAMPLES, WORD.join([SPACES * 2] * 3)):
        return None
    switches = [text for text in literals if not kept(text + WORD, WORD + text, WORD + text + WORD, text if text.strip() else WORD)]
    return Message(left, right, switches, needs_text=not kept("", *SPACES))
