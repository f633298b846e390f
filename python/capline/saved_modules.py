"""Does for the modules of sentence-transformers what saved does for a model."""

from sentence_transformers.sentence_transformer import modules

from . import Refusal
from .modelfile import Json
from .saved import read_json
from .saved_weights import check_one_set

IN_A_CHAT = "it puts each text in a chat template, which Capline's encoders cannot"

# A module's settings, each with its only value, or None if any is converted or changes nothing. Others must be empty.
WHOLE_TEXT: Json = dict.fromkeys(["module_input_name", "module_output_name"], "sentence_embedding")
SETTINGS: dict[str, Json] = {
    "Transformer": dict.fromkeys(["max_seq_length", "do_lower_case", "unpad_inputs"])
    | {
        "transformer_task": "feature-extraction",
        "modality_config": {"text": {"method": "forward", "method_output_name": "last_hidden_state"}},
        "module_output_name": "token_embeddings",
    },
    "Pooling": dict.fromkeys(["embedding_dimension", "word_embedding_dimension", "pooling_mode", "include_prompt"]),
    "Dense": dict.fromkeys(["in_features", "out_features", "bias", "activation_function", "use_residual"]) | WHOLE_TEXT,
    "Normalize": WHOLE_TEXT,
}


def check_modules(source: str) -> str:
    """Returns the folder of the transformer, within the model's."""
    listed = read_json(source, "modules.json")
    if not listed:
        raise Refusal("it names no pooling in a modules.json: if it was trained to embed, save it from sentence-transformers with the pooling that it needs")
    classes = [module["type"] for module in listed]
    names = [name.rpartition(".")[2] if name.startswith("sentence_transformers.") else name for name in classes]
    if names != ["Transformer", "Pooling"] + ["Dense"] * names.count("Dense") + ["Normalize"] * ("Normalize" in names):
        raise Refusal(f"its modules are {', '.join(names)}, and Capline has only Transformer, Pooling, any of Dense, and Normalize, in that order")
    if (kind := read_json(source, "config_sentence_transformers.json").get("model_type", "SentenceTransformer")) != "SentenceTransformer":
        raise Refusal(f"it was saved as a {kind}, and Capline has only SentenceTransformer")
    for name, module in zip(names, listed, strict=True):
        check_settings(name, getattr(modules, name).load_config(source, subfolder=module["path"]))
        check_one_set(source, module["path"])
    return str(listed[0]["path"])


def check_settings(name: str, settings: Json) -> None:
    known = SETTINGS[name]
    if "message" in settings.get("modality_config", {}):
        raise Refusal(IN_A_CHAT)
    for key, value in settings.items():
        if value and (key not in known or known[key] not in (None, value)):
            raise Refusal(f"its {name} module sets {key} to {value}, which Capline lacks")
    if name == "Pooling" and "pooling_mode" not in settings:
        raise Refusal("it names no pooling in its Pooling module's config.json")
    if settings.get("use_residual"):
        raise Refusal("one of its dense layers has a residual, which Capline's lack")
    if (function := settings.get("activation_function")) and not function.startswith("torch.nn."):
        raise Refusal(f"one of its dense layers has an activation of its own, {function}, which Capline cannot run")
