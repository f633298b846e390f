"""Writes weights as guest/tensor lays them out. It holds one matrix at a time."""

from collections.abc import Sequence

import scipy.linalg
import torch
from torch import Tensor, nn

from . import Refusal
from .modelfile import Json, Writer

PANEL = 64
# One scale a row, after a rotation of this size, was both the fastest and the closest: see journal/models.md.
ROTATION = 64
ROWS_AT_ONCE = 8 * PANEL
# With 16 bits, a row of this Euclidean length overflows no sum. Rounding adds at most half of one to each number.
LONGEST_ROW = 32760

ACTIVATIONS = {"identity": 0, "gelu": 1, "gelu_new": 2, "gelu_fast": 2, "gelu_pytorch_tanh": 2, "silu": 3, "swish": 3, "relu": 4, "tanh": 5}


def activation(name: str) -> int:
    if name not in ACTIVATIONS:
        raise Refusal(f"its activation is {name}, and Capline has only {', '.join(ACTIVATIONS)}")
    return ACTIVATIONS[name]


def raw(numbers: Tensor) -> bytes:
    return bytes(numbers.contiguous().flatten().view(torch.uint8).numpy())


class Weights:
    def __init__(self, out: Writer, bits: int, integers: bool = True) -> None:
        self.out, self.bits = out, bits
        # Attention may be in integers only beside products of 8 bits, which lose more than it does.
        self.integers = integers and bits == 8
        self.rotation = torch.tensor(scipy.linalg.hadamard(ROTATION) / ROTATION, dtype=torch.float32)

    def floats(self, numbers: Tensor) -> int:
        return self.out.add(raw(numbers.float()))

    def table(self, rows: Tensor, exact: bool = False) -> Json:
        parts = rows.split(ROWS_AT_ONCE)
        wide = (exact or self.bits == 16) and any((some.bfloat16() != some).any() for some in parts)
        kind, offset = torch.float32 if wide else torch.bfloat16, self.out.add()
        for some in parts:
            self.out.extend(raw(some.to(kind)))
        return {"Offset": offset, "Rows": len(rows), "Bits": 8 * kind.itemsize}

    def norm(self, norm: nn.Module) -> Json:
        centred = isinstance(norm, nn.LayerNorm)
        bias, epsilon = (norm.bias, norm.eps) if centred else (torch.zeros_like(norm.weight), norm.variance_epsilon)
        return {"Offset": self.floats(torch.cat([norm.weight, bias])), "Epsilon": epsilon, "Centred": centred}

    def matrix(self, *parts: nn.Linear, gains: Tensor | None = None) -> Json:
        """Writes one matrix that gives the outputs of all the parts, side by side."""
        weight = joined([part.weight for part in parts])
        bias = joined([torch.zeros(part.out_features) if part.bias is None else part.bias for part in parts])
        inputs = weight.shape[1] + -weight.shape[1] % ROTATION
        gains = torch.ones(weight.shape[1]) if gains is None else gains
        offset = self.floats(nn.functional.pad(gains, (0, inputs - len(gains))))
        for rows, biases in zip(weight.split(ROWS_AT_ONCE), bias.split(ROWS_AT_ONCE), strict=True):
            missing = -len(rows) % PANEL
            self.panels(nn.functional.pad(rows / gains, (0, inputs - rows.shape[1], 0, missing)), nn.functional.pad(biases, (0, missing)))
        return {"Offset": offset, "Bits": self.bits, "Group": inputs, "Rotation": ROTATION}

    def panels(self, rows: Tensor, biases: Tensor) -> None:
        rows = (rows.reshape(-1, ROTATION) @ self.rotation).reshape(rows.shape)
        scales = rows.abs().amax(1) / 127 if self.bits == 8 else rows.norm(dim=1) / (LONGEST_ROW - rows.shape[1] ** 0.5 / 2)
        if not scales.isfinite().all():
            raise Refusal("some of its weights are not finite")
        rounded = (rows / scales.clamp(min=1e-30)[:, None]).round()
        rounded = (rounded + 128).to(torch.uint8) if self.bits == 8 else rounded.to(torch.int16)
        for bias, scale, panel in zip(biases.split(PANEL), scales.split(PANEL), rounded.split(PANEL), strict=True):
            self.out.extend(raw(bias) + raw(scale) + raw(panel.view(torch.int32).T))


def joined(parts: Sequence[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(parts)
