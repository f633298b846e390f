"""Moves part of each large input's size into its weights, so that both lose less when they are rounded."""

from collections.abc import Sequence

import torch
from torch import Tensor, nn

# A model's file is public, so inputs are measured on this, and never on a customer's documents.
PUBLIC_TEXT = """The committee met on 3 March 1998, and agreed (by 7 votes to 2) that the bridge should be repaired.
From: anna@example.org
I loved it! What a waste of $40, though... See https://example.com/a?b=1 for more; für alle, 你好."""
TINY = 1e-12


class Smoothing:
    def __init__(self, model: nn.Module, tokens: Sequence[int]) -> None:
        self.sizes: dict[nn.Module, Tensor] = {}
        with nn.modules.module.register_module_forward_pre_hook(self.measure):
            model(torch.tensor([tokens]), use_cache=False)

    def measure(self, module: nn.Module, inputs: Sequence[Tensor]) -> None:
        if isinstance(module, nn.Linear):  # The first token's activations are far beyond those of any other.
            self.sizes[module] = inputs[0][0, 1:].square().mean(0).sqrt()

    def gains(self, *parts: nn.Linear) -> Tensor:
        """Returns what to multiply an input by, which these layers share."""
        weights, inputs = torch.stack([part.weight.norm(dim=0) for part in parts]).norm(dim=0), self.sizes[parts[0]]
        # The mean keeps an input that happens to be quiet on this text from a gain that would drown the others on another.
        return ((weights + TINY) / (inputs + inputs.mean() + TINY)).sqrt()
