"""Finds the texts that a chat template puts around messages, by filling it in."""

import re
from typing import Any

import jinja2

from . import Refusal
from .messages import Template
from .modelfile import Json
from .saved_tokenizer import tokens_around

WORD = "CaplineMessage"
# This serves a model that has no template of its own.
PLAIN_TEMPLATE = (
    "{% for m in messages %}"
    "{% if m.role == 'system' %}{{ m.content + '\n\n' }}"
    "{% elif m.role == 'user' %}{{ m.content + '\nAnswer:' }}"
    "{% else %}{{ ' ' + m.content + '.\n' }}{% endif %}"
    "{% endfor %}"
)
BRACKETED = re.compile(r"<\S*\w\S*>|\[\S*\w\S*\]")
OPENS_REASONING = re.compile(r"[<\[](?![^>\]]*(/|end))[^<>\[\]\s]*(think|thought|reason)[^<>\[\]\s]*[>\]](?=\s*$)", re.IGNORECASE)


class Chat:
    def __init__(self, tokenizer: Any) -> None:
        self.tokenizer = tokenizer
        if not tokenizer.chat_template:
            opening = "".join(tokenizer.convert_ids_to_tokens(tokens_around(tokenizer)[0]))
            tokenizer.chat_template = f"{{{{ {opening!r} }}}}" + PLAIN_TEMPLATE
        parts = jinja2.Environment().lexer.tokenize(tokenizer.get_chat_template())
        self.literals: list[str] = sorted({part.value for part in parts if part.type in ("string", "data") and part.value})

    def render(self, *messages: tuple[str, str]) -> str:
        """Returns nothing if the template does not take these messages."""
        turns = [{"role": role, "content": content} for role, content in messages]
        try:
            text = self.tokenizer.apply_chat_template(turns, tokenize=False, add_generation_prompt=True, enable_thinking=False)
        except jinja2.TemplateError:
            return ""
        return str(text)

    def around(self, *roles: str) -> list[str]:
        """Returns the texts around messages of these roles, or nothing if the template does not take them."""
        texts = self.render(*((role, WORD) for role in roles)).split(WORD)
        return texts if len(texts) == len(roles) + 1 else []

    def space_before_answer(self) -> str:
        question, conversation = self.around("user"), self.around("user", "assistant", "user")
        if not question or not conversation:
            raise Refusal("its chat template does not show each message once, as it is")
        more = conversation[1].removeprefix(question[1])
        return more if more.isspace() else ""

    def marks(self) -> set[int]:
        """Returns the tokens with which the template sets messages and their parts off, whether or not they are flagged as special."""
        conversations = [("user",), ("system", "user"), ("user", "assistant", "user"), ("user", "assistant", "tool")]
        written = [text for roles in conversations for text in self.render(*((role, WORD) for role in roles)).split(WORD)]
        added, found = self.tokenizer.added_tokens_decoder, set()
        for text in written + self.literals:
            for token in self.tokenizer.encode(text, add_special_tokens=False):
                name = added[token].content if token in added else self.tokenizer.convert_ids_to_tokens(token)
                # A bare word that is not written is the name of a key or a role.
                if BRACKETED.fullmatch(name) or (token in added and name.strip() and (text in written or not name.isalnum())):
                    found.add(token)
        return found

    def describe(self, ends: list[int]) -> Json:
        space, question, conversation = self.space_before_answer(), self.around("user"), self.around("user", "assistant", "user")
        if opened := OPENS_REASONING.search(question[1]):
            raise Refusal(f"its chat template begins every reply with {opened[0]}, so labels would be scored as its reasoning, and not as its answer")
        template = Template(self.tokenizer)
        user = next(iter(template.messages(["user"], question)), None)
        if user is None or user.switches:
            which = f" that has {min(user.switches, key=len)!r}" if user else ""
            raise Refusal(f"its chat template edits a user's message{which}, and Capline can only trim one")
        answer, ended = (self.tokenizer.encode("a" + text, add_special_tokens=False) for text in ("", conversation[2].lstrip(" ")))
        stop = ended[len(answer)]
        return self.describe_system(template, question[1]) | {
            "BeforeUser": question[0],
            "User": user.describe(),
            "BeforeAnswer": question[1] + space,
            "AfterAnswer": conversation[2],
            "Trims": " " in user.left and " " in user.right,
            "Ends": sorted({*ends, *({stop} & self.tokenizer.added_tokens_decoder.keys())}),
        }

    def describe_system(self, template: Template, after_user: str) -> Json:
        """Returns nothing unless Capline can write a system message as the template does."""
        texts = self.around("system", "user")
        messages = template.messages(["system", "user"], texts) if texts[2:] == [after_user] else []
        if not messages or messages[1].switches:
            return {}
        system, user = messages
        return {"BeforeSystem": texts[0], "System": system.describe(), "AfterSystem": texts[1], "UserAfterSystem": user.describe()}
