#!/usr/bin/env python3
"""Simulates each way of rounding in a trained model, and prints how far its outputs move from those of floats.

    rounding.py TASK MODEL mail.jsonl DOCUMENTS
"""

import json
import sys
from dataclasses import dataclass
from functools import partial

import scipy.linalg
import torch
import transformers
from torch import Tensor

# Smoothing must never see a job's documents, so it sees this.
PUBLIC = """The committee met on 3 March 1998, and agreed (by 7 votes to 2) that the bridge should be repaired.
From: anna@example.org
I loved it! What a waste of $40, though... See https://example.com/a?b=1 for more; für alle, 你好."""


@dataclass(frozen=True)
class Way:
    bits: int = 8
    group: int = 0
    rotation: int = 0
    signs: bool = False
    smoothing: float = 0
    per_tensor: bool = False


WAYS = {
    "as ONNX Runtime, a scale a channel": Way(per_tensor=True),
    "row": Way(),
    "groups of 64": Way(group=64),
    "row, rotated 64": Way(rotation=64),
    "row, signs, rotated 64": Way(rotation=64, signs=True),
    "row, signs, rotated up to 256": Way(rotation=256, signs=True),
    "row, smoothed": Way(smoothing=0.5),
    "row, smoothed, signs, rotated 64": Way(rotation=64, signs=True, smoothing=0.5),
    "row, smoothed, signs, rotated up to 256": Way(rotation=256, signs=True, smoothing=0.5),
    "groups of 64, smoothed, signs, rotated 64": Way(group=64, rotation=64, signs=True, smoothing=0.5),
    "16 bits": Way(bits=16),
}


def rounded(x: Tensor, way: Way) -> Tensor:
    if way.rotation:
        n = min(way.rotation, x.shape[-1] & -x.shape[-1])
        x = (x.reshape(-1, n) @ torch.tensor(scipy.linalg.hadamard(n) / n**0.5).float()).reshape(x.shape)
    parts = x.reshape(-1, way.group or x.shape[-1])
    scale = parts.norm(dim=1, keepdim=True) / 32760 if way.bits == 16 else parts.abs().amax(1, keepdim=True) / 127
    return ((parts / scale.clamp(1e-30)).round() * scale).reshape(x.shape)


def product(x: Tensor, way: Way, gains: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
    step = (x.max() - x.min()) / 255
    return torch.nn.functional.linear((x / step).round() * step if way.per_tensor else rounded(x * gains, way), weight, bias)


def main(task: str, name: str, mail: str, count: str) -> None:
    torch.set_grad_enabled(False)
    torch.set_num_threads(2)
    kind = {"classify": "ForSequenceClassification", "embed": "", "prompt": "ForCausalLM"}[task]
    model = getattr(transformers, "AutoModel" + kind).from_pretrained(name, dtype=torch.float32)
    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    with open(mail) as lines:
        texts = [json.loads(line)["text"] for line in lines]
    texts = texts[:: len(texts) // int(count)]
    texts[::2] = [text.partition("\n\n")[2] for text in texts[::2]]  # Half lose their headers.

    def output(text: str) -> Tensor:
        if task == "prompt":
            turn = [{"role": "user", "content": text[:700] + "\n\nIs this email spam? Answer Yes or No."}]
            logits = model(**tokenizer.apply_chat_template(turn, add_generation_prompt=True, return_tensors="pt"), logits_to_keep=1).logits
            return logits[0, -1, tokenizer.convert_tokens_to_ids(["Yes", "No"])]
        out = model(**tokenizer(text, truncation=True, max_length=256, return_tensors="pt"))
        return out.logits[0] if task == "classify" else out.last_hidden_state[0].mean(0)

    layers = [m for m in model.base_model.modules() if isinstance(m, torch.nn.Linear)]
    sizes: dict[torch.nn.Module, Tensor] = {}
    # A decoder's first token has activations far beyond the rest.
    hooks = [m.register_forward_pre_hook(lambda m, x: sizes.update({m: x[0][0, 1:].square().mean(0).sqrt()})) for m in layers]
    output(PUBLIC)
    for hook in hooks:
        hook.remove()
    truth = torch.stack([output(text) for text in texts])
    for title, way in WAYS.items():
        torch.manual_seed(0)
        for m in layers:
            gains = (m.weight.norm(dim=0) / (sizes[m] + sizes[m].mean())) ** way.smoothing
            if way.signs:
                gains = gains * torch.randn(len(gains)).sign()
            m.forward = partial(product, way=way, gains=gains, weight=rounded(m.weight / gains, way), bias=m.bias)
        got = torch.stack([output(text) for text in texts])
        if task == "embed":
            cosines = torch.cosine_similarity(got, truth)
            print(f"{title:44} cosine: mean {cosines.mean():.5f}, least {cosines.min():.5f}", flush=True)
        else:
            moved, odds = (got.softmax(1) - truth.softmax(1)).abs()[:, 0], (got.diff() - truth.diff()).abs()
            changed = (got.argmax(1) != truth.argmax(1)).sum()
            print(f"{title:44} score: mean {moved.mean():.4f}, most {moved.max():.4f}; log odds {odds.mean():.4f}; {changed} of {len(got)} labels", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
