"""Finds the texts and numbers with which a chat template compares messages, also those that it builds as it runs."""

from typing import Any

import jinja2
from jinja2 import nodes
from transformers.utils.chat_template_utils import _compile_jinja_template

from .messages import WORD

# A condition may be reached only once another is met.
ROUNDS = 4


def sought(tokenizer: Any, roles: tuple[str, ...]) -> set[str | int]:
    source = tokenizer.get_chat_template()
    environment = _compile_jinja_template(source).environment  # Only that has the library's own tags and filters.
    tree = environment.parse(source)
    watch(tree)
    template = environment.from_string(tree.set_environment(environment))
    found: set[str | int] = set()

    def note(value: Any) -> Any:
        for one in value if isinstance(value, list | tuple) else [value]:
            if isinstance(one, int) or (isinstance(one, str) and one and WORD.lower() not in one.lower()):
                found.add(one)
        return value

    for _ in range(ROUNDS):
        content = WORD + WORD.join(sorted(text for text in found if isinstance(text, str)))
        messages = [{"role": role, "content": content} for role in roles]
        try:
            template.render(messages=messages, tools=None, add_generation_prompt=True, enable_thinking=False, capline_note=note, **tokenizer.special_tokens_map)
        except jinja2.TemplateError:
            break
    return found


def watch(tree: Any) -> None:
    """Passes each side of a comparison, each argument and each index through capline_note."""

    def noted(value: Any) -> Any:
        return nodes.Call(nodes.Name("capline_note", "load"), [value], [], None, None)

    for node in list(tree.find_all((nodes.Compare, nodes.Operand, nodes.Call, nodes.Filter, nodes.Test))):
        if isinstance(node, nodes.Compare | nodes.Operand):
            node.expr = noted(node.expr)
        else:
            node.args = list(map(noted, node.args))
    for node in list(tree.find_all(nodes.Slice)):
        node.start, node.stop = (end and noted(end) for end in (node.start, node.stop))
    for node in list(tree.find_all(nodes.Getitem)):
        if not isinstance(node.arg, nodes.Slice) and not isinstance(getattr(node.arg, "value", None), str):
            node.arg = noted(node.arg)
