"""Refuses a model whose files describe anything but what the converter implements.

The libraries put a stock class or a default in the place of what they will not load, and the comparison then has the
same wrong model on both sides. So these checks read the files, and not what was loaded from them.
"""

import json
from collections.abc import Collection
from pathlib import Path
from typing import Any

from transformers.models.auto.tokenization_auto import tokenizer_class_from_name
from transformers.utils import cached_file

from . import Refusal
from .modelfile import Json

MAY_NAME_CODE = ("config.json", "tokenizer_config.json", "processor_config.json", "preprocessor_config.json")
# The classes of each architecture begin so. RoBERTa's kin are one network, and are saved under each other's names.
ROBERTAS = ("Roberta", "XLMRoberta", "Camembert")
CLASSES = {"bert": ("Bert",), "distilbert": ("DistilBert",), "roberta": ROBERTAS, "xlm-roberta": ROBERTAS, "camembert": ROBERTAS} | {
    "llama": ("Llama", "LLaMA"),
    "mistral": ("Mistral",),
    "qwen2": ("Qwen2",),
    "qwen3": ("Qwen3",),
    "smollm3": ("SmolLM3",),
}
HEADS = {"classify": ("ForSequenceClassification",), "embed": ("Model", "ForMaskedLM", "ForPreTraining"), "prompt": ("ForCausalLM",)}


def find(source: str, name: str, subfolder: str = "") -> Path | None:
    path = cached_file(source, name, subfolder=subfolder, _raise_exceptions_for_missing_entries=False)
    return Path(path) if path else None


def read_json(source: str, name: str, subfolder: str = "") -> Any:
    """A file that is not there is empty."""
    path = find(source, name, subfolder)
    return json.loads(path.read_bytes()) if path else {}


def check_files(source: str, task: str, kinds: Collection[str], subfolder: str = "") -> None:
    if find(source, "adapter_config.json", subfolder):
        raise Refusal("it has an adapter, in adapter_config.json: merge that with peft's merge_and_unload, and save the model in a new folder")
    files = {name: read_json(source, name, subfolder) for name in MAY_NAME_CODE}
    for name, settings in files.items():
        for key in ("auto_map", "custom_pipelines"):
            if settings.get(key):
                raise Refusal(f"it has code of its own, which Capline cannot run: {key} in its {name} is {json.dumps(settings[key])}")
        if (tokenizer := settings.get("tokenizer_class")) and not tokenizer_class_from_name(tokenizer):
            raise Refusal(f"its tokenizer's class, {tokenizer}, is not one of the transformers library")
    if not files["config.json"]:
        raise Refusal(f"cannot read {source}: it has no config.json")
    check_config(files["config.json"], task, kinds)


def check_config(config: Json, task: str, kinds: Collection[str]) -> None:
    if (kind := config.get("model_type", "not named")) not in kinds:
        raise Refusal(f"its architecture is {kind}, and for --task {task} Capline has only {', '.join(kinds)}")
    if config.get("quantization_config"):
        raise Refusal("its weights are quantized already: convert the model that they were made from")
    known = [name + head for name in CLASSES[kind] for head in HEADS[task]]
    for name in config.get("architectures") or []:
        if name not in known:
            raise Refusal(f"its class is {name}, and for --task {task} on {kind} Capline has only {', '.join(known)}")
    # The library heeds these in any model.
    if config.get("is_causal") not in (None, task == "prompt"):
        raise Refusal("its config.json turns attention round with is_causal, which Capline lacks")
    for key in ("per_layer_config", "attention_chunk_size"):
        if config.get(key):
            raise Refusal(f"its config.json has {key}, which Capline lacks")
