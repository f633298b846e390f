"""The task classify."""

import torch
import transformers

from . import Refusal
from .encoder import KINDS, Encoder, Head
from .modelfile import Json
from .source import Expected, read_model
from .weights import Weights

MOST_LABEL_BYTES = 255


class Classifier:
    def __init__(self, source: str, max_tokens: int | None = None, prefix: str | None = None) -> None:
        self.params: Json = {"scores": True}
        self.model, tokenizer = read_model(source, "classify", KINDS, transformers.AutoModelForSequenceClassification, torch.float32)
        self.encoder, config = Encoder(self.model.base_model, tokenizer, max_tokens, prefix or ""), self.model.config
        self.labels = [str(config.id2label[i]) for i in range(config.num_labels)]
        if not all(label.isprintable() and 0 < len(label.encode()) <= MOST_LABEL_BYTES for label in self.labels):
            raise Refusal(f"each label in its id2label must be 1 to {MOST_LABEL_BYTES} bytes of printable text")
        # Scores are those of Hugging Face's pipeline.
        self.raw = config.problem_type == "regression"
        self.independent = config.problem_type == "multi_label_classification" or config.num_labels == 1

    def needs(self) -> tuple[int, int]:
        return self.encoder.needs()

    def head(self) -> Head:
        model = self.model
        if model.config.model_type == "bert":
            return [(model.bert.pooler.dense, "tanh"), (model.classifier, "identity")]
        if model.config.model_type == "distilbert":
            return [(model.pre_classifier, "relu"), (model.classifier, "identity")]
        return [(model.classifier.dense, "tanh"), (model.classifier.out_proj, "identity")]

    def write(self, weights: Weights) -> Json:
        return self.encoder.write(weights, "cls", self.head()) | {"Labels": self.labels, "Raw": self.raw, "Independent": self.independent}

    def expect(self, text: str) -> Expected:
        tokens, truncated = self.encoder.tokenize(text)
        logits = self.model(torch.tensor([tokens])).logits[0].double()
        scores = logits if self.raw else logits.sigmoid() if self.independent else logits.softmax(0)
        return Expected(tokens, truncated, scores.numpy())
