"""Runs a chat template on messages whose texts are not known.

A character of a private plane stands for each value that depends on a message. The operations that are named here keep
track of such a value, and every other gives an unknown one. Where the template asks about one, the run takes the answer
that it was given, so that its caller can try each.
"""

import operator
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from types import GeneratorType
from typing import Any, Literal

from jinja2 import Undefined, pass_context
from jinja2.runtime import Context, Macro
from jinja2.utils import Namespace

# What Python's strip takes, and so Jinja's trim. The last is U+3000.
SPACES = "".join(c for c in map(chr, range(0x3001)) if c.isspace())
FIRST_SYMBOL = 0xF0000
SYMBOL = re.compile("([\U000f0000-\U000ffffd])")

OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    **{"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv, "//": operator.floordiv, "%": operator.mod, "**": operator.pow},
    **{"eq": operator.eq, "ne": operator.ne, "gt": operator.gt, "gteq": operator.ge, "lt": operator.lt, "lteq": operator.le},
    **{"in": lambda part, whole: part in whole, "notin": lambda part, whole: part not in whole},
}
TESTS_OF_TYPE = {"string", "defined", "undefined", "none", "mapping", "iterable", "sequence", "number", "boolean", "true", "false"}
FILTERS_OF_SHAPE = {"length", "count", "first", "last", "list", "default"}
# On a text that lacks their first argument, these do the same whatever else it has.
SEARCHES = {"startswith", "endswith", "replace", "split", "rsplit", "partition", "rpartition", "count", "find", "rfind", "removeprefix", "removesuffix"}


@dataclass(frozen=True)
class Text:
    """The text of the message at a place, less these characters at each end."""

    place: int
    left: str = ""
    right: str = ""


@dataclass(frozen=True)
class Length:
    of: Text


@dataclass(frozen=True)
class Question:
    """Whether the message at a place is blank, or has a word. Any other question is known only by its symbol."""

    kind: Literal["blank", "has", "other"]
    place: int = -1
    word: str = ""


class Unfollowable(Exception):
    pass


@dataclass
class Condition:
    run: "Run"
    value: Any

    def __bool__(self) -> bool:
        return self.run.truth(self.value)


def depends(value: Any) -> bool:
    """Reports whether a value may depend on a message's text."""
    if isinstance(value, str):
        return bool(SYMBOL.search(value))
    if isinstance(value, slice):
        return depends((value.start, value.stop, value.step))
    if isinstance(value, list | tuple | dict):
        return any(map(depends, value.values() if isinstance(value, dict) else value))
    # Only operations on known values make a generator.
    return not isinstance(value, int | float | range | Undefined | GeneratorType | None)


def is_symbolic(value: Any) -> bool:
    return isinstance(value, str) and depends(value)


class Run:
    """One way through a template. It answers no to each question that it has no answer for."""

    def __init__(self, answers: Mapping[Question, bool]) -> None:
        self.answers = dict(answers)
        self.meanings: dict[str, Text | Length | None] = {}

    def symbol(self, meaning: Text | Length | None = None) -> str:
        """With no meaning, it stands for a value of which nothing is known."""
        symbol = chr(FIRST_SYMBOL + len(self.meanings))
        if not SYMBOL.match(symbol):
            raise Unfollowable
        self.meanings[symbol] = meaning
        return symbol

    def parts(self, text: str) -> list[Any]:
        """Returns plain texts, with the meaning of a symbol between each two."""
        return [self.meanings.get(part) if i % 2 else part for i, part in enumerate(SYMBOL.split(text))]

    def is_text(self, value: Any) -> bool:
        return isinstance(value, str) and all(isinstance(part, str | Text) for part in self.parts(value))

    def meaning(self, value: Any) -> Text | Length | None:
        return self.meanings.get(value) if isinstance(value, str) else None

    def ask(self, question: Question) -> bool:
        return self.answers.setdefault(question, False)

    def has_words(self, text: Text) -> bool:
        return not self.ask(Question("blank", text.place))

    def lacks(self, value: Any, word: Any) -> bool:
        """Reports whether a value is a message's text, and this run takes the word not to be in it."""
        text = self.meaning(value)
        if not isinstance(text, Text) or not isinstance(word, str) or not word or depends(word):
            return False
        return not self.ask(Question("has", text.place, word))

    def truth(self, value: Any) -> bool:
        if not is_symbolic(value):
            return bool(value)
        if isinstance(length := self.meaning(value), Length) and self.has_words(length.of):
            return True
        if self.is_text(value) and any(self.has_words(part) if isinstance(part, Text) else part for part in self.parts(value)):
            return True
        return self.ask(Question("other", word=value))

    def trim(self, value: str, sides: str, characters: Any = None) -> str:
        characters = SPACES if characters is None else characters
        if not self.is_text(value) or not set(characters) <= set(SPACES):
            return self.symbol()
        parts = self.parts(value)
        for side in sides:
            end, inward, field, strip = (0, 1, "left", str.lstrip) if side == "l" else (-1, -1, "right", str.rstrip)
            parts[end] = strip(parts[end], characters)
            if parts[end]:
                continue
            text = parts[end + inward]
            dropped, more = set(getattr(text, field)), set(characters)
            # A blank message would let the trimming go on into what stands behind it.
            stands_alone = len(parts) == 3 and not parts[end + 2 * inward]
            if not (dropped <= more or more <= dropped) or not (stands_alone or self.has_words(text)):
                return self.symbol()
            parts[end + inward] = replace(text, **{field: "".join(sorted(dropped | more))})
        return "".join(part if isinstance(part, str) else self.symbol(part) for part in parts)

    # The rewritten template calls the rest.

    def condition(self, value: Any) -> Condition:
        return Condition(self, value)

    def printed(self, value: Any) -> Any:
        return self.symbol() if depends(value) and not self.is_text(value) else value

    def sequence(self, value: Any) -> Any:
        if is_symbolic(value):
            raise Unfollowable
        return value

    def key(self, value: Any) -> Any:
        if depends(value):
            raise Unfollowable
        return value

    def span(self, *ends: Any) -> slice:
        return slice(*ends)

    def operate(self, name: str, left: Any, right: Any) -> Any:
        apply = OPERATORS[name]
        if not depends((left, right)):
            return apply(left, right)
        if name == "+" and (self.is_text(left) and self.is_text(right) or isinstance(left, list) and isinstance(right, list)):
            return left + right
        if name in ("in", "notin") and (isinstance(right, dict) and not depends(left) or self.lacks(right, left)):
            return apply(left, right)
        if name in ("eq", "ne") and (self.differs(left, right) or self.differs(right, left)):
            return name == "ne"
        if name in ("eq", "ne", "gt", "lteq") and isinstance(length := self.meaning(left), Length) and right == 0 and self.has_words(length.of):
            return apply(1, 0)
        return self.symbol()

    def chain(self, names: list[str], values: list[Any]) -> Any:
        return self.symbol() if depends(values) else all(map(self.operate, names, values, values[1:]))

    def differs(self, value: Any, known: Any) -> bool:
        if not isinstance(text := self.meaning(value), Text) or depends(known):
            return False
        return not isinstance(known, str) or (self.lacks(value, known) if known else self.has_words(text))

    @pass_context
    def attribute(self, context: Context, value: Any, name: str) -> Any:
        return self.symbol() if is_symbolic(value) else context.environment.getattr(value, name)

    @pass_context
    def item(self, context: Context, value: Any, key: Any) -> Any:
        return self.symbol() if is_symbolic(value) or depends(key) else context.environment.getitem(value, key)

    @pass_context
    def test(self, context: Context, name: str, value: Any, args: list[Any], options: dict[str, Any]) -> Any:
        has_type = not is_symbolic(value) or self.is_text(value)
        if (name in TESTS_OF_TYPE and has_type) or not depends((value, args, options)):
            return context.environment.call_test(name, value, args, options, context)
        return self.symbol()

    @pass_context
    def filter(self, context: Context, name: str, value: Any, args: list[Any], options: dict[str, Any]) -> Any:
        def apply() -> Any:
            return context.environment.call_filter(name, value, args, options, context)

        if not depends((value, args, options)):
            return apply()
        if depends((args, options)):
            return self.symbol()
        if isinstance(value, list | tuple | dict):
            picks = name in ("selectattr", "rejectattr") and all(isinstance(each, dict) and not depends(each.get(args[0])) for each in value)
            if (picks and "." not in args[0]) or name in ("reverse", "items"):
                return list(apply())
            joins = name == "join" and len(args) < 2 and not options and all(map(self.is_text, value))
            return apply() if joins or name in FILTERS_OF_SHAPE else self.symbol()
        if self.is_text(value) and name in ("string", "safe", "default") and len(args) < 2 and not options:
            return value
        if name in ("length", "count") and isinstance(text := self.meaning(value), Text):
            return self.symbol(Length(text))
        if name in ("trim", "replace") and isinstance(value, str):
            return self.method(context, "strip" if name == "trim" else name, value, args, options)
        return self.symbol()

    @pass_context
    def method(self, context: Context, name: str, value: Any, args: list[Any], options: dict[str, Any]) -> Any:
        if not depends((value, args, options)) or (isinstance(value, dict) and name == "get" and not depends(args[:1])):
            return context.call(context.environment.getattr(value, name), *args, **options)
        if not is_symbolic(value) or options or depends(args):
            return self.symbol()
        if name in ("strip", "lstrip", "rstrip"):
            return self.trim(value, "lr" if name == "strip" else name[0], *args)
        if name in SEARCHES and args and self.lacks(value, args[0]):
            return getattr(value, name)(*args)
        return self.symbol()

    @pass_context
    def call(self, context: Context, function: Any, args: list[Any], options: dict[str, Any]) -> Any:
        is_global = any(function is each for each in context.environment.globals.values())
        if isinstance(function, Macro) or (function is Namespace and not args) or (is_global and not depends((args, options))):
            return context.call(function, *args, **options)
        raise Unfollowable
