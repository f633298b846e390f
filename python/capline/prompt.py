"""The task prompt."""

from functools import cache
from os.path import commonprefix

import torch
import transformers
from torch import Tensor, nn
from torch.nn.utils import parametrize

from .attention import Blur
from .chat import Chat
from .decoder import KINDS, decoder_needs, most_tokens, write_decoder
from .modelfile import Json
from .smoothing import PUBLIC_TEXT, Smoothing
from .source import Expected, check_tokenizer, choose_tokens, read_model
from .tokenizer import write_tokenizer
from .weights import Weights

USUAL_TOKENS = 2048


class Widened(nn.Module):  # type: ignore[misc]
    """Makes a float32 copy of a weight for each use. So the model stays in its mapped files, and need not fit in memory."""

    def forward(self, weight: Tensor) -> Tensor:
        return weight.float()


class Prompter:
    def __init__(self, source: str, max_tokens: int | None = None) -> None:
        self.params: Json = {
            "prompt": "Read this text.\n\n{document}\n\nIs it about (A) work, (B) money, (C) a film or (D) something else?",
            "labels": ["A", "B", "C", "D"],
            "scores": True,
        }
        self.model, self.tokenizer = read_model(source, "prompt", KINDS, transformers.AutoModelForCausalLM, "auto")
        check_tokenizer(self.tokenizer, self.model)
        for module in list(self.model.modules()):
            for name, _ in list(module.named_parameters(recurse=False)):
                parametrize.register_parametrization(module, name, Widened(), unsafe=True)
        self.chat = Chat(self.tokenizer)
        self.space = self.chat.space_before_answer()
        ends = self.model.generation_config.eos_token_id
        ends = [self.tokenizer.eos_token_id, *(ends if isinstance(ends, list) else [ends])]
        self.template = self.chat.describe([token for token in ends if token is not None])
        self.tokens = choose_tokens(max_tokens, USUAL_TOKENS, most_tokens(self.model.config))
        self.float_layers = 0  # It is known once the model is written.

    def needs(self) -> tuple[int, int]:
        return decoder_needs(self.model, self.tokens, self.float_layers)

    def write(self, weights: Weights) -> Json:
        blur = Blur(self.model.model.layers)
        with blur.measuring():
            smoothing = Smoothing(self.model, self.encode(self.chat.render(("user", PUBLIC_TEXT))))
        marks = self.chat.marks() | set(self.template["Ends"]) & self.tokenizer.added_tokens_decoder.keys()
        written = {
            "Chat": self.template,
            "Tokenizer": write_tokenizer(weights.out, self.tokenizer.backend_tokenizer, spelled=self.model.lm_head.out_features, marks=marks),
            "Decoder": write_decoder(weights, smoothing, blur, self.model, self.tokens),
        }
        self.float_layers = sum(not layer["Integers"] for layer in written["Decoder"]["Layers"])
        return written

    def encode(self, text: str) -> list[int]:
        return list(self.tokenizer.encode(text, add_special_tokens=False))

    def render(self, text: str) -> str:
        system = [("system", self.params["system"])] if "system" in self.params else []
        return self.chat.render(*system, ("user", self.params["prompt"].replace("{document}", text))) + self.space

    def split(self, conversation: str) -> tuple[list[int], list[list[int]]]:
        """Returns the tokens of a conversation that are the same under every label, and those of each label after them."""
        wholes = [self.encode(conversation + label) for label in self.params["labels"]]
        shared = list(commonprefix([self.encode(conversation), *wholes]))
        return shared, [whole[len(shared) :] for whole in wholes]

    def tokenize(self, text: str) -> tuple[list[int], bool, list[list[int]]]:
        tokens, answers = self.split(self.render(text))
        room = self.tokens - max(map(len, answers))
        if len(tokens) <= room:
            return tokens, False, answers
        closing, _ = self.split(self.render("{document}").partition("{document}")[2])
        return tokens[: room - len(closing)] + closing, True, answers

    def expect(self, text: str) -> Expected:
        tokens, truncated, answers = self.tokenize(text)

        @cache
        def chances(*more: int) -> Tensor:
            return self.model(torch.tensor([[*tokens, *more]]), logits_to_keep=len(more) + 1, use_cache=False).logits[0].double().log_softmax(1)

        sums = torch.stack([chances(*answer[:-1])[range(len(answer)), answer].sum() for answer in answers])
        return Expected(tokens, truncated, sums.softmax(0).numpy())
