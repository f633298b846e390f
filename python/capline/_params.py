"""A function's parameters, as the JSON that the program takes."""

import json
from collections.abc import Mapping
from typing import Any, Protocol

from ._errors import WrongType


class HasSchema(Protocol):
    """A Pydantic model, which need not be installed."""

    @classmethod
    def model_json_schema(cls) -> dict[str, Any]: ...


def encode(params: Mapping[str, object] | type[HasSchema]) -> bytes:
    """The same parameters are the same job, in any order. But that of a schema's properties is the order of the columns."""
    given = {"schema": params} if isinstance(params, type) else dict(params)
    if isinstance(model := given.get("schema"), type):
        if not hasattr(model, "model_json_schema"):
            raise WrongType(f"{model.__name__} is no Pydantic model: give one, a JSON Schema as a dict, or fields")
        given["schema"] = model.model_json_schema()
    return json.dumps(in_order(given), ensure_ascii=False).encode()


def in_order(value: object, keeps_order: bool = False) -> object:
    if isinstance(value, Mapping):
        return {key: in_order(value[key], key == "properties") for key in (value if keeps_order else sorted(value))}
    return [in_order(member) for member in value] if isinstance(value, list | tuple) else value
