"""Finds what a chat template does to the messages' own texts, for the type message of internal/inference.

It follows every way that a text can take through the template's syntax tree. So what it finds holds for all texts.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import jinja2
from transformers.utils.chat_template_utils import _compile_jinja_template

from .modelfile import Json
from .symbolic import Question, Run, Text
from .template_tree import RUN, Rewriter

# A template that has more ways than this through one conversation is taken to edit its messages.
MOST_WAYS = 2000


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


class Template:
    def __init__(self, tokenizer: Any) -> None:
        source = tokenizer.get_chat_template()
        environment = _compile_jinja_template(source).environment  # Only that has the library's own tags and filters.
        tree = Rewriter().visit(environment.parse(source))
        self.compiled = environment.from_string(tree.set_lineno(1).set_environment(environment))
        self.variables = {"tools": None, "documents": None, "add_generation_prompt": True, "enable_thinking": False, **tokenizer.special_tokens_map}

    def write(self, run: Run, roles: Sequence[str]) -> list[Any] | None:
        """Returns the parts of a conversation. There are none if the template cannot be followed, and None means that it rejects the messages."""
        turns = [{"role": role, "content": run.symbol(Text(place))} for place, role in enumerate(roles)]
        try:
            return run.parts(self.compiled.render(self.variables | {"messages": turns, RUN: run}))
        except Exception as problem:  # A template can raise whatever Python does, and its raise_exception gives this very class.
            return None if type(problem) is jinja2.TemplateError else []

    def messages(self, roles: Sequence[str], around: Sequence[str]) -> list[Message]:
        """Returns nothing unless the template prints each message once between these texts, and at most trims it."""
        usual = self.write(Run({}), roles) or []
        texts = usual[1::2]
        if usual[::2] != list(around) or [text.place if isinstance(text, Text) else None for text in texts] != list(range(len(roles))):
            return []
        barred = self.exceptions(roles, usual)
        if barred is None:
            return []
        return [
            Message(text.left, text.right, sorted(q.word for q in barred if q.kind == "has" and q.place == text.place), Question("blank", text.place) in barred)
            for text in texts
        ]

    def exceptions(self, roles: Sequence[str], usual: list[Any]) -> set[Question] | None:
        """Returns what no message may be or have, if the conversation is to be written as usual. With None, no such rule would do."""
        barred: set[Question] = set()
        ways: deque[dict[Question, bool]] = deque([{}])
        for _ in range(MOST_WAYS):
            if not ways:
                return barred
            given = ways.popleft()
            facts = [question for question, yes in given.items() if yes and question.kind != "other"]
            if barred.intersection(facts):
                continue
            run = Run(given)
            # The original has no tokens for a message that its template rejects, so none can differ.
            if self.write(run, roles) not in (usual, None):
                if not facts:
                    return None
                # To bar one is enough. A document cannot be told what to lack, and the longest word is the least likely.
                barred.add(min(facts, key=lambda fact: (fact.kind == "has" and roles[fact.place] == "user", -len(fact.word))))
                continue
            asked = list(run.answers.items())
            ways.extend(dict(asked[:i]) | {asked[i][0]: True} for i in range(len(given), len(asked)))
        return None
