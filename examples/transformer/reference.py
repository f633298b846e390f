#!/usr/bin/env python3
"""Makes a model with random weights, or runs a model as transformer.wasm does. This needs torch and transformers."""

import argparse
import csv
import re
import sys
from pathlib import Path

import torch
from tokenizers import BertWordPieceTokenizer, Tokenizer
from transformers import BertConfig, BertForSequenceClassification

DOCUMENT_START = 256 << 10
VALUE = rb".*\n?(?:[ \t].*\n?)*"
HEADER = (
    rb"(?im)^(?:(?:from|to|cc|bcc|date|sent|sender|reply-to|in-reply-to|references|message-id|received|received-spf|return-path"
    rb"|delivered-to|errors-to|mime-version|precedence|importance|user-agent|dkim-signature|authentication-results):"
    rb"|(?:arc|content|list|resent|thread|x)-)"
)


def text_of(document: Path) -> str:
    """Returns a message's subject and body, or all of any other document."""
    text = document.read_bytes()[:DOCUMENT_START]
    head = re.match(rb"(?i)(?:\xef\xbb\xbf)?(?:from .*\n?)?((?:[!-9;-~]+:%b)*)(\r?\n)?" % VALUE, text)
    if head and (subject := re.search(rb"(?im)^subject:(%b)" % VALUE, head[1])):
        below = head[1][subject.end() :]
        text = subject[1] + (re.sub(HEADER + VALUE, b"", below) if head[2] else below) + text[head.end() :]
    return text.decode(errors="ignore")


def tokenizer_of(model: Path, tokens: int) -> Tokenizer:
    tokenizer = Tokenizer.from_file(str(model / "tokenizer.json"))
    tokenizer.no_padding()
    tokenizer.enable_truncation(tokens)
    tokenizer.encode_special_tokens = True  # A document's own "[SEP]" is text.
    return tokenizer


def logits_of(network: BertForSequenceClassification, tokenizer: Tokenizer, text: str) -> torch.Tensor:
    logits: torch.Tensor = network(torch.tensor([tokenizer.encode(text).ids])).logits[0]
    return logits


def make(model: Path, documents: list[Path], tokens: int, tiny: bool) -> None:
    """Saves a model of MiniLM-L6's shape, with a vocabulary from the documents. Its labels mean nothing."""
    words, hidden, layers = (400, 64, 2) if tiny else (30522, 384, 6)
    texts = [text_of(document) for document in documents]
    trainer = BertWordPieceTokenizer()
    trainer.train_from_iterator(texts, vocab_size=words, min_frequency=1, show_progress=False)
    model.mkdir(parents=True, exist_ok=True)
    BertWordPieceTokenizer(trainer.get_vocab()).save(str(model / "tokenizer.json"), pretty=False)
    torch.manual_seed(0)
    network = BertForSequenceClassification(BertConfig(
        vocab_size=words, hidden_size=hidden, num_hidden_layers=layers, num_attention_heads=hidden // 32,
        intermediate_size=hidden * (2 if tiny else 4), max_position_embeddings=128 if tiny else 512,
        initializer_range=hidden**-0.5, id2label={0: "random-a", 1: "random-b", 2: "random-c"},
    )).eval()
    for parameter in network.parameters():
        if parameter.dim() == 1:  # These start as 0 or 1, which would hide a mistake in their use.
            parameter += 0.1 * torch.randn_like(parameter)
    # Left alone, a random model gives every document the same label.
    tokenizer = tokenizer_of(model, tokens)
    logits = torch.stack([logits_of(network, tokenizer, text) for text in texts[:: 1 + len(texts) // 100]])
    network.classifier.bias.copy_((network.classifier.bias - logits.mean(0)) / logits.std(0))
    network.classifier.weight /= logits.std(0)[:, None]
    network.to(torch.float16 if tiny else torch.float32).save_pretrained(model)


def run(model: Path, documents: list[Path], tokens: int) -> None:
    network, tokenizer = BertForSequenceClassification.from_pretrained(model).float().eval(), tokenizer_of(model, tokens)
    rows = csv.writer(sys.stdout, lineterminator="\n")
    rows.writerow(["id", "label", "score"])
    for document in documents:
        score, label = logits_of(network, tokenizer, text_of(document)).softmax(0).max(0)
        rows.writerow([document.name, network.config.id2label[label.item()], f"{score:.4f}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["make", "run"])
    parser.add_argument("model", metavar="MODEL", type=Path, help="the model's folder")
    parser.add_argument("documents", metavar="DOCUMENTS", type=Path, help="a folder with a file for each document")
    parser.add_argument("--tokens", type=int, default=128, help="as for convert.py")
    parser.add_argument("--tiny", action="store_true", help="make a model that is small enough for tests")
    given = parser.parse_args()
    documents = sorted(path for path in given.documents.iterdir() if path.is_file())
    torch.set_grad_enabled(False)
    if given.action == "make":
        make(given.model, documents, given.tokens, given.tiny)
    else:
        run(given.model, documents, given.tokens)


if __name__ == "__main__":
    main()
