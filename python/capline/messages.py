"""Finds what a chat template does to a message's own text, for the type message of internal/inference."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import product

from .modelfile import Json
from .samples import SAMPLES

# What Python's strip takes, and so Jinja's trim. The last is U+3000.
SPACES = "".join(c for c in map(chr, range(0x3001)) if c.isspace())
WORD = "CaplineMessage"
# The module reads no more of a document.
LONGEST = 1 << 20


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


def filler(length: int) -> str:
    return WORD.ljust(length, "x")[:length]


def placings(text: str, number: int) -> list[str]:
    """Returns messages that have a text so far from either end, or so many times."""
    from_ends = [filler(number) + text + WORD, WORD + text + filler(number), WORD + (text + filler(number))[: max(number, len(text))]]
    return [*from_ends, WORD + (text + WORD) * min(number, LONGEST // len(text + WORD))]


def probe(render: Callable[[str], str], literals: Iterable[str], sought: set[str | int]) -> Message | None:
    """Takes the conversation for any text of one message, the template's texts, and what it was seen to look for. Returns None if it edits ordinary text."""
    before, _, after = render(WORD).partition(WORD)
    left = "".join(c for c in SPACES if render(c + WORD) == before + WORD + after)
    right = "".join(c for c in SPACES if render(WORD + c) == before + WORD + after)

    def kept(*texts: str) -> bool:
        return all(render(text) == before + text.lstrip(left).rstrip(right) + after for text in texts)

    numbers = {abs(number) for number in sought if isinstance(number, int) and abs(number) < LONGEST}
    lengths = {*numbers, *(number + 1 for number in numbers)} - {0}
    if not kept(*SAMPLES, WORD.join([SPACES * 2] * 3), *(filler(length) for length in lengths)):
        return None
    texts = {text for text in sought if isinstance(text, str)}
    switches = [text for text in sorted({*literals, *texts}) if not kept(text + WORD, WORD + text, WORD + text + WORD, text if text.strip() else WORD)]
    switches += [text for text in sorted(texts.difference(switches)) if not all(kept(*placings(text, number)) for number in lengths)]
    # Where it takes several texts together, to bar one is enough. The longest is the least likely in a message.
    others = sorted(texts.difference(switches), key=lambda text: (len(text), text))
    switches += sorted({max(pair, key=len) for pair in product(others, repeat=2) if not kept(WORD.join(pair))})
    together = WORD
    for text in others:
        if text not in switches and kept(together + text + WORD):
            together += text + WORD
        elif text not in switches:
            switches.append(text)
    return Message(left, right, switches, needs_text=not kept("", *SPACES))
