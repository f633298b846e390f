"""Every kind of tokenizer against Hugging Face's. CAPLINE_TEST_TEXTS may name JSON Lines with further texts."""

import json
import os
import random
import unicodedata
from pathlib import Path

import pytest
import tiny
import transformers
from capline import check, convert
from capline.samples import SAMPLES
from capline.source import Expected
from capline.tables import all_characters
from capline.tokenizer import BYTE_NAMES
from tokenizers import AddedToken, Regex, Tokenizer, models, normalizers, pre_tokenizers, processors, trainers

LLAMA3_WORDS = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"


def published(name):
    return lambda: transformers.AutoTokenizer.from_pretrained(name).backend_tokenizer


def merges_of(tokenizer):
    model = json.loads(tokenizer.to_str())["model"]
    return {"vocab": model["vocab"], "merges": [tuple(pair) for pair in model["merges"]]}


smollm = published("HuggingFaceTB/SmolLM2-135M-Instruct")


def like_qwen():
    return transformers.Qwen2Tokenizer(**merges_of(smollm())).backend_tokenizer


def like_llama3():
    learnt = merges_of(smollm())
    t = Tokenizer(models.BPE(learnt["vocab"], learnt["merges"][:9000], ignore_merges=True))
    t.pre_tokenizer = pre_tokenizers.Sequence([pre_tokenizers.Split(Regex(LLAMA3_WORDS), "isolated"), pre_tokenizers.ByteLevel(False, use_regex=False)])
    return t


def trained(model, trainer):
    t = Tokenizer(model)
    t.pre_tokenizer = pre_tokenizers.Metaspace()
    t.train_from_iterator(SAMPLES, trainer)
    return t


def like_llama2():
    learnt = trained(models.BPE(), trainers.BpeTrainer(special_tokens=["<unk>", "<s>", "</s>", *BYTE_NAMES]))
    return transformers.LlamaTokenizer(**merges_of(learnt)).backend_tokenizer


def with_other_steps():
    t = trained(models.BPE(unk_token="<unk>", fuse_unk=True), trainers.BpeTrainer(special_tokens=["<unk>"]))
    n = normalizers
    t.normalizer = n.Sequence([n.NFKC(), n.Lowercase(), n.Strip(), n.Replace(Regex(" {2,}"), " "), n.Prepend("▁"), n.Replace(" ", "▁")])
    t.pre_tokenizer = pre_tokenizers.Digits()
    t.add_tokens(["The", AddedToken("<s>", rstrip=True, normalized=False)])
    return t


def unigram_with_bytes():
    learnt = trained(models.Unigram(), trainers.UnigramTrainer(special_tokens=["<?>", *BYTE_NAMES], unk_token="<?>"))
    learnt.model = models.Unigram([tuple(entry) for entry in json.loads(learnt.to_str())["model"]["vocab"]], 0, byte_fallback=True)
    return learnt


TOKENIZERS = {
    "bert": published("sentence-transformers/all-MiniLM-L6-v2"),
    "cased bert": published("google-bert/bert-base-multilingual-cased"),
    "roberta": published("FacebookAI/roberta-base"),
    "xlm-roberta": published("FacebookAI/xlm-roberta-base"),
    "smollm": smollm,
} | {make.__name__: make for make in (like_qwen, like_llama3, like_llama2, with_other_steps, unigram_with_bytes)}


@pytest.fixture(scope="module")
def texts():
    dice, everything = random.Random(1), all_characters()
    assigned = [c for c in everything if unicodedata.category(c) not in ("Cn", "Co")]
    kinds = [
        everything,
        [c for c in assigned if c < "\u3400"],
        [c for c in assigned if unicodedata.category(c)[0] == "M"],
        [c for c in assigned if unicodedata.category(c)[0] in "ZC"],
        [c for c in assigned if unicodedata.decomposition(c)],
        [unicodedata.normalize("NFD", c) for c in assigned if unicodedata.decomposition(c)] + list("가\u1100\u1161\u11a8\u0301\u0323"),
        [" ", " ", "  ", "\n", "\r\n", "\t", "'S", "'ſ", "'ll", "12345", "▁", "##", "👩🏽‍💻", "\ufe0f"],
        ["[SEP]", "[MASK]", "<s>", "</s>", "<mask>", "<unk>", "<|im_end|>", "the", "a" * 100],
        " ".join(SAMPLES).split(),
    ]
    mixed = ["".join(dice.choice(dice.choice(kinds)) for _ in range(dice.randrange(40))) for _ in range(3000)]
    in_order = ["".join(assigned[i : i + 80]) for i in range(0, len(assigned), 80)]
    long = ["x" * 1_000_001, " " * 100_000 + "end", "契約" * 170_000, "a" + "\u0301\u0323" * 300, "=-" * 9000 + " end", "international " * 3000]
    more = os.environ.get("CAPLINE_TEST_TEXTS")
    given = [json.loads(line)["text"] for line in Path(more).read_bytes().splitlines()] if more else []
    # A byte order mark is no part of a text.
    return [text.lstrip("\ufeff") for text in SAMPLES + mixed + in_order + long + given]


@pytest.mark.parametrize("name", TOKENIZERS)
def test_tokens_are_those_of_hugging_face(name, texts, tmp_path, run):
    backend = TOKENIZERS[name]()
    backend.post_processor = processors.TemplateProcessing("first $A", special_tokens=[("first", 0)])
    sizes = {"vocab_size": backend.get_vocab_size() + 999, "hidden_size": 4, "num_hidden_layers": 1, "max_position_embeddings": 2000}
    source = convert.read(tiny.save(tmp_path, "bert", "classify", **sizes), "classify")
    source.encoder.tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=backend)
    rows = run(source, "classify")(texts)
    wrong = [text for text, row in zip(texts, rows, strict=True) if not check.reads_alike(row, Expected(*source.encoder.tokenize(text), None))]
    assert len(wrong) == 0, ascii(min(wrong, key=len)[:300])


def test_special_tokens_are_plain_text_if_the_tokenizer_splits_them(tmp_path, run):
    tokenizer, text = tiny.byte_tokenizer(), "a </s> b <unk>"
    tokenizer.init_kwargs["split_special_tokens"] = tokenizer.split_special_tokens = True
    source = convert.read(tiny.save(tmp_path, "bert", "classify", tokenizer), "classify")
    expected = source.expect(text)
    assert tokenizer.unk_token_id not in expected.tokens
    assert check.reads_alike(*run(source, "classify")([text]), expected)
