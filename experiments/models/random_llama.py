"""Writes a Llama of 8 billion random weights to a folder, in 16 GB of sharded bfloat16, a layer at a time."""

import json
import sys
from itertools import groupby
from pathlib import Path

import torch
import transformers
from safetensors.torch import save_file

folder = Path(sys.argv[1])
sizes = {"hidden_size": 4096, "intermediate_size": 14336, "num_hidden_layers": 32, "num_attention_heads": 32, "num_key_value_heads": 8}
config = transformers.LlamaConfig(**sizes, vocab_size=128256, max_position_embeddings=8192, dtype="bfloat16")
config.save_pretrained(folder)
transformers.AutoTokenizer.from_pretrained("HuggingFaceTB/SmolLM2-135M-Instruct").save_pretrained(folder)
with torch.device("meta"):
    shapes = {name: weight.shape for name, weight in transformers.LlamaForCausalLM(config).state_dict().items()}


def drawn(shape: torch.Size) -> torch.Tensor:
    return (torch.ones(shape) if len(shape) == 1 else torch.randn(shape) * shape[1] ** -0.5).bfloat16()


torch.manual_seed(0)
files = {}
for number, (_, names) in enumerate(groupby(shapes, lambda name: name.split(".")[:3])):
    weights = {name: drawn(shapes[name]) for name in names}
    save_file(weights, folder / f"model-{number}.safetensors")
    files |= dict.fromkeys(weights, f"model-{number}.safetensors")
(folder / "model.safetensors.index.json").write_text(json.dumps({"metadata": {}, "weight_map": files}))
