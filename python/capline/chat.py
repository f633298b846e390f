"""Finds the texts that a chat template puts around messages, by filling it in."""

from typing import Any

import jinja2

from . import Refusal
from .modelfile import Json

# This serves a model that has no template of its own.
PLAIN_TEMPLATE = (
    "{% for m in messages %}"
    "{% if m.role == 'system' %}{{ m.content + '\n\n' }}"
    "{% elif m.role == 'user' %}{{ m.content + '\nAnswer:' }}"
    "{% else %}{{ ' ' + m.content + '.\n' }}{% endif %}"
    "{% endfor %}"
)
MARK = "CaplineMessage"


class Chat:
    def __init__(self, tokenizer: Any) -> None:
        self.tokenizer = tokenizer
        if not tokenizer.chat_template:
            begins = tokenizer.encode("a")[0] == tokenizer.bos_token_id
            tokenizer.chat_template = "{{ bos_token }}" * begins + PLAIN_TEMPLATE

    def render(self, *messages: tuple[str, str]) -> str:
        turns = [{"role": role, "content": content} for role, content in messages]
        return str(self.tokenizer.apply_chat_template(turns, tokenize=False, add_generation_prompt=True, enable_thinking=False))

    def around(self, *roles: str) -> list[str]:
        """Returns the texts around messages of these roles, or nothing if the template does not take them."""
        try:
            texts = self.render(*((role, MARK) for role in roles)).split(MARK)
        except jinja2.TemplateError:
            return []
        return texts if len(texts) == len(roles) + 1 else []

    def space_before_answer(self) -> str:
        question, conversation = self.around("user"), self.around("user", "assistant", "user")
        if not question or not conversation:
            raise Refusal("its chat template does not show each message once, as it is")
        more = conversation[1].removeprefix(question[1])
        return more if more.isspace() else ""

    def describe(self, ends: list[int]) -> Json:
        space, question, conversation = self.space_before_answer(), self.around("user"), self.around("user", "assistant", "user")
        system = self.around("system", "user") or ["", ""]
        answer, ended = (self.tokenizer.encode("a" + text, add_special_tokens=False) for text in ("", conversation[2].lstrip(" ")))
        stop = ended[len(answer)]
        return {
            "BeforeUser": question[0],
            "BeforeSystem": system[0],
            "AfterSystem": system[1],
            "BeforeAnswer": question[1] + space,
            "AfterAnswer": conversation[2],
            "Trims": self.render(("user", f" {MARK} ")) == self.render(("user", MARK)),
            "Ends": sorted({*ends, *({stop} & self.tokenizer.added_tokens_decoder.keys())}),
        }
