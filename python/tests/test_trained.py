"""Small trained models from Hugging Face, through the command."""

import pytest
import torch
from capline import check, convert
from capline.__main__ import main
from capline.samples import PLAIN
from tiny import PROGRAM


def converted(source, task, folder, *flags):
    assert main(["convert", source, "--task", task, "-o", str(folder / "model"), "--bits", "8", *flags]) == 0
    return lambda texts, **params: check.run_model(PROGRAM, folder / "model", params, texts)


def test_distilbert_tells_praise_from_blame(tmp_path):
    rows = converted("distilbert/distilbert-base-uncased-finetuned-sst-2-english", "classify", tmp_path)([*PLAIN[:2], "awful " * 600])
    assert [(row["label"], row["truncated"]) for row in rows] == [("POSITIVE", False), ("NEGATIVE", False), ("NEGATIVE", True)]


def test_minilm_embeds_as_sentence_transformers_does(tmp_path):
    name = "sentence-transformers/all-MiniLM-L6-v2"
    rows, original = converted(name, "embed", tmp_path)(PLAIN), convert.read(name, "embed")
    assert original.encoder.tokens == 256
    for text, row in zip(PLAIN, rows, strict=True):
        assert row["embedding"] @ original.expect(text).numbers == pytest.approx(1, abs=0.003)


def test_smollm_answers_and_gives_a_reason(tmp_path):
    name, labels = "HuggingFaceTB/SmolLM2-135M-Instruct", ["The capital is Paris", "The capital is Rome", "The capital is Tokyo"]
    ask = converted(name, "prompt", tmp_path, "--max-tokens", "256")
    rows = ask(["France", "Italy", "Japan"], prompt="What is the capital of {document}?", labels=labels, reason=True)
    assert [row["label"] for row in rows] == labels
    assert all(row["score"] > 0.9 and len(row["reason"].split()) > 2 for row in rows)


def test_a_reason_is_what_pytorch_generates(run):
    source = convert.read("HuggingFaceTB/SmolLM2-135M-Instruct", "prompt", max_tokens=256)
    (row,) = run(source, "prompt", bits=16)(["the sky"], prompt="Is {document} blue?", labels=["Yes", "No"], reason=True)
    turns = ("user", "Is the sky blue?"), ("assistant", row["label"]), ("user", "Why? Answer in one short sentence.")
    tokens = source.encode(source.chat.render(*turns) + "Because")
    written = source.model.generate(torch.tensor([tokens]), max_new_tokens=12, do_sample=False)[0, len(tokens) :]
    assert row["reason"].startswith("Because" + source.tokenizer.decode(written, skip_special_tokens=True)) and len(written) > 3
