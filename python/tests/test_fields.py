"""Fields, windows and validation, through the client."""

import datetime
import enum
import json
import random

import capline
import pandas as pd
import pyarrow as pa
import pytest
import torch
from capline import convert
from capline.samples import PLAIN
from cluster import CHECKOUT, EMBEDDER
from pydantic import BaseModel, Field
from scipy.stats import binomtest

PROMPTER = CHECKOUT / "internal/inference/testdata/prompt.model"
MAIL = pd.DataFrame({"id": range(30), "text": [f"Note {n} of 1999" for n in range(30)], "sender": "Ann", "urgent": [n % 3 == 0 for n in range(30)]})


class Tone(enum.Enum):
    CALM = "Q"
    ANGRY = "Z"


class Review(BaseModel):
    """What a mail is like."""

    urgent: bool = Field(description="Now, {sender}?")
    tone: Tone = Field(description="Q or Z?")
    due: datetime.date | None = Field(None, description="When?")
    amount: float = Field(description="How much?")
    count: int = Field(description="How many?")
    people: list[str] = Field(description="Who?", json_schema_extra={"max_tokens": 6})
    proof: str | None = Field(description="Why?", json_schema_extra={"format": "quote", "max_tokens": 6})


def test_a_pydantic_model_gives_typed_columns_that_it_accepts():
    table = capline.run_locally(MAIL, model=PROMPTER, params=Review, include_column="sender", sample=6, seed=1, carry="text")
    assert [name for name in table.column_names if name in Review.model_fields] == list(Review.model_fields)
    kinds = [pa.bool_(), pa.string(), pa.date32(), pa.float64(), pa.int64(), pa.list_(pa.string()), pa.string()]
    assert [table.schema.field(name).type for name in Review.model_fields] == kinds and len(table) == 6
    for row in table.to_pylist():
        Review.model_validate(row)
        assert row["proof"] is None or row["text"][row["proof_at"] :].startswith(row["proof"])


def test_a_validation_has_scipys_intervals():
    params = {"fields": [{"name": "urgent", "type": "boolean", "prompt": "Now?"}]}
    (found,) = capline.validate(MAIL, "urgent", model=PROMPTER, params=params, recall="70%")["validations"][0]["labels"]
    scores = capline.run_locally(MAIL, model=PROMPTER, params=params).to_pandas()
    taken = scores.urgent_score.where(scores.urgent, 1 - scores.urgent_score) >= found["cutoff"]["score"]
    assert (taken & MAIL.urgent).sum() == found["cutoff"]["recall"]["count"] == 7
    for name, count, of in [("recall", 7, 10), ("precision", 7, taken.sum()), ("elusion", 3, (~taken).sum())]:
        rate, interval = found["cutoff"][name], binomtest(count, of).proportion_ci()
        assert (rate["value"], rate["low"], rate["high"]) == pytest.approx((count / of, interval.low, interval.high))


def test_an_embedder_gives_a_list_of_vectors():
    table = capline.run_locally({"id": [1, 2], "text": ["Short.", "Long one. " * 100]}, model=EMBEDDER, params={"long": "windows"})
    short, long = table.to_pylist()
    assert short["at"] == [0] and len(long["at"]) == len(long["embeddings"]) > 2 and {len(vector) for vector in long["embeddings"]} == {48}
    assert table.schema.field("embeddings").type.value_type.value_type == pa.float32()


def test_a_text_is_what_pytorch_generates(run):
    source = convert.read("HuggingFaceTB/SmolLM2-135M-Instruct", "prompt", max_tokens=256)
    question, source.params = "Summarize this in one sentence.", {}
    fields = [{"name": "summary", "type": "text", "prompt": question, "max_tokens": 12, "optional": False}]
    for text, row in zip(PLAIN[:2], run(source, "prompt", bits=16)(PLAIN[:2], fields=fields), strict=True):
        tokens = source.encode(source.chat.render(("user", f"{text}\n\n{question}")))
        written = source.model.generate(torch.tensor([tokens]), max_new_tokens=12, do_sample=False)[0, len(tokens) :]
        assert row["summary"].rstrip("…") == " ".join(source.tokenizer.decode(written, skip_special_tokens=True).split()), json.dumps(row)


def test_a_fact_at_the_end_of_100_kb_is_found(run):
    embed = run(convert.read("sentence-transformers/all-MiniLM-L6-v2", "embed"), "embed")
    hay = " ".join(random.Random(1).choices(" ".join(PLAIN).split(), k=25_000))[:100_000]
    text = hay + " The combination of the vault in Lisbon is 48213." * 3
    (row, asked), (cut,) = embed([text, "How do I open the safe in Portugal?"], long="windows", max_windows=200), embed([text])
    nearness = torch.tensor(row["embeddings"]) @ torch.tensor(asked["embeddings"][0])
    assert len(hay) == 100_000 and row["at"][nearness.argmax()] > 98_000 and cut["truncated"] and not row["truncated"]
