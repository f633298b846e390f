"""Each value of a frame arrives as it is, or is refused."""

import collections
import datetime
import decimal
import enum
import random
import signal
import uuid

import capline
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from capline._cells import as_array
from capline._frames import write_frame
from cluster import EMBEDDER, documents

quiet = capline.Client(progress=False)
DAY = datetime.datetime(2020, 1, 2)
JOINABLE = {"int": lambda n: n, "str": lambda n: f"D{n} ", "digits": lambda n: f"{n:03}", "huge": lambda n: 2**63 + n, "negative": lambda n: -n}
RETYPED = {
    "mixed": lambda n: n if n % 3 else f"{n}-A", "uuid": lambda n: uuid.UUID(int=n), "date": lambda n: DAY.date() + datetime.timedelta(n),
    "decimal": lambda n: decimal.Decimal(n) / 4, "float": lambda n: n / 4, "bytes": lambda n: b"D%d" % n, "wide": lambda n: 2**70 + n,
    "period": lambda n: pd.Period("2020-01") + n, "time or number": lambda n: n or DAY, "span": datetime.timedelta,
}  # fmt: skip
ODD = RETYPED | {
    "file name": lambda n: "r\udce9sumé", "bytes or number": lambda n: n or b"\xff", "infinite": lambda n: decimal.Decimal("Infinity"),
    "object": lambda n: object(), "struct": lambda n: {"a": n or "x", "b": {}}, "list": lambda n: [n, "x"], "null": lambda n: None, "complex": complex,
}  # fmt: skip
LIBRARIES = {"dict": dict, "pandas": pd.DataFrame, "polars": pl.DataFrame, "arrow": pa.table, "duckdb": lambda columns: duckdb.from_arrow(pa.table(columns))}


def ids_of(frame):
    if isinstance(frame, duckdb.DuckDBPyRelation):
        return [row[0] for row in frame.select("id").fetchall()]
    return frame["id"].to_pylist() if isinstance(frame, pa.Table) else list(frame["id"])


@pytest.mark.parametrize("library", LIBRARIES)
def test_random_tables_are_refused_or_come_back_joined(library):
    choose, texts, outcomes = random.Random(library), documents("random", 12)["text"], []
    labels = dict(zip(texts, quiet.run_locally({"id": range(12), "text": texts})["label"].to_pylist(), strict=True))
    assert len(set(labels.values())) > 1
    for kind, make in (JOINABLE | RETYPED).items():
        columns = {"id": [make(n) for n in range(12)], "text": choose.sample(texts, 12)}
        frame = None
        for other in ["null", *choose.sample(sorted(ODD), 4)]:
            try:
                frame = LIBRARIES[library](wider := columns | {other: [ODD[other](n) for n in range(12)]})
                columns = wider
            except BaseException:  # This library cannot hold such a column. Polars may even panic.
                continue
        if frame is None:
            continue
        try:
            rows = quiet.run_locally(frame)
        except capline.BadInput as refusal:
            assert kind in RETYPED and '"id"' in str(refusal)
            outcomes.append("refused")
            continue
        # DuckDB hands its UUIDs over as strings, and joins the two.
        ids = [str(each) if library == "duckdb" and kind == "uuid" else each for each in ids_of(frame)]
        assert dict(zip(rows["id"].to_pylist(), rows["label"].to_pylist(), strict=True)) == {each: labels[text] for each, text in zip(ids, columns["text"], strict=True)}
        assert len(rows.to_pandas()) == len(pl.from_arrow(rows)) == len(duckdb.from_arrow(rows)) == 12
        outcomes.append("joined")
    assert outcomes.count("joined") >= 4 and outcomes.count("refused") >= 4


def test_series_with_other_indexes_are_refused():
    frame = pd.DataFrame(documents("series", 4))
    with pytest.raises(capline.BadInput, match="different indexes"):
        quiet.run_locally({"id": frame.id, "text": frame.text[::-1]})
    assert quiet.run_locally({"id": frame.id, "text": frame.text}) == quiet.run_locally(frame)


def test_a_text_is_never_cut(tmp_path):
    with open(tmp_path / "frame", "wb") as file:
        write_frame({"id": [1], "text": np.array(["page one\0page two"])}, file)
    assert pq.read_table(tmp_path / "frame")["text"].to_pylist() == ["page one\0page two"]
    for cell in [np.array(["page"] * 2000), "half a pair: \ud83d"]:
        with pytest.raises(capline.BadInput, match='row 2[,:] "text"'):
            quiet.run_locally({"id": [1, 2], "text": ["a", cell]})


def test_a_polars_column_that_arrow_lacks_is_no_obstacle():
    frame = pl.DataFrame(documents("wide", 3))
    assert quiet.run_locally(frame.with_columns(hash=pl.col("id").cast(pl.Int128))) == quiet.run_locally(frame)


def test_a_table_that_was_made_from_results_is_read(tmp_path):
    rows = quiet.run_locally(documents("first", 3), model=EMBEDDER)
    pq.write_table(rows.select(["id"]).append_column("text", [["a", "b", "c"]]), tmp_path / "a.parquet")
    pq.write_table(pa.table(documents("second", 3, first=3)), tmp_path / "b.parquet")
    assert len(quiet.run_locally(tmp_path)) == 6


def test_an_error_is_raised_in_a_process_that_ignores_its_children():
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(capline.BadInput, match="duplicate"):
            quiet.run_locally({"id": [1, 1], "text": ["a", "b"]})
    finally:
        signal.signal(signal.SIGCHLD, before)


def test_values_that_python_or_parquet_cannot_hold_are_no_obstacle():
    columns, loop = documents("odd", 2), {}
    loop["of"] = [loop]
    endless = duckdb.from_arrow(pa.table(columns)).select("*, {'term': interval 1 month, 'until': 'infinity'::date} as kept")
    for frame in [endless, columns | {"loop": [loop, loop]}, columns | {"never": pa.array([0, 2**63 - 1], pa.timestamp("s"))}]:
        assert quiet.run_locally(frame) == quiet.run_locally(columns)


def test_lists_among_strings_stay_lists(tmp_path):
    with open(tmp_path / "frame", "wb") as file:
        write_frame({"attachments": [["b", "c"], "", "d"]}, file)
    assert pq.read_table(tmp_path / "frame")["attachments"].to_pylist() == [["b", "c"], None, ["d"]]


@pytest.mark.parametrize("kind", [pd.array, frozenset, np.array, pd.Series, pd.Index, pa.array, pl.Series, collections.deque])
def test_any_collection_of_attachments_stays_a_list(kind):
    assert as_array([kind(["b"]), None, kind([]), kind(["cd"])]).to_pylist() == [["b"], None, [], ["cd"]]


def test_structs_among_strings_keep_their_ids():
    assert as_array([{"id": "b", "size": 7}, "c", None, [{"id": "d"}, "e"]]).to_pylist() == [["b"], ["c"], None, ["d", "e"]]


def test_values_that_refer_to_each_other_are_not_multiplied():
    thread = [{"family": f"F{i // 2}", "body": "x" * 100} for i in range(300)]
    for i, mail in enumerate(thread):
        mail |= {"thread": thread} | {f"link{n}": thread[i - n] for n in range(6)}
    assert as_array(thread).nbytes < 300 * 2000
    rows = quiet.run_locally(documents("linked", 300) | {"meta": thread}, family_column="meta.family", with_="family")
    assert rows["family"].to_pylist() == [mail["family"] for mail in thread]


def test_counts_of_words_do_not_become_a_column_each():
    counts = [{"family": f"F{i // 2}", i: 1, f"word{i}": 0.5} for i in range(2000)]
    assert as_array(counts).nbytes < 2000 * 100
    assert quiet.run_locally(documents("counted", 2000) | {"meta": counts}, family_column="meta.family", with_="family")["family"][3].as_py() == "F1"


def test_a_float_among_strings_is_read_as_one_among_floats():
    for gap in ["", "N/A"]:
        with pytest.raises(capline.BadInput, match="family"):
            quiet.run_locally(documents("rounded", 2) | {"family": [gap, 2.0**53]})
    assert as_array(["N/A", 7.0, 2.0**53 - 1]).to_pylist() == [b"N/A", b"7", b"9007199254740991"]


def test_paths_and_enums_are_read_as_their_texts(tmp_path):
    (tmp_path / "a.txt").write_text("a letter")
    box = enum.Enum("Box", "inbox")
    rows = quiet.run_locally({"id": [1], "path": [tmp_path / "a.txt"], "family": [box.inbox]}, root=tmp_path, with_="family")
    assert rows["family"].to_pylist() == ["Box.inbox"]


def test_a_tuple_of_unlike_values_names_a_family():
    keys = [("ann", 71), ("ann", np.int64(71)), ("ann", 71.0), ("ann", 72), None]
    rows = quiet.run_locally(documents("keyed", 5) | {"family": keys}, with_="family")
    assert rows["family"].to_pylist()[:4] == ["('ann', 71)"] * 3 + ["('ann', 72)"]


def test_a_tuple_of_gaps_names_no_family():
    keys = [("ann", 71)] * 2 + [(None, None), (None, np.nan), (pd.NA, pd.NaT), ("", np.nan)] * 2
    rows = quiet.run_locally(documents("loose", 10) | {"family": keys}, with_="family")
    assert not any(rows["family"].to_pylist()[2:])


@pytest.mark.parametrize("key", [("ann", np.nan), ("", 7), ("ann", 2.0**53), ("ann", np.float32(2**24))])
def test_a_tuple_that_may_join_strangers_is_refused(key):
    keys = [("ann", 71), key, key]
    with pytest.raises(capline.BadInput, match="family"):
        quiet.run_locally(documents("doubt", 3) | {"family": keys})
    assert len(quiet.run_locally(documents("unused", 3) | {"place": keys})) == 3


@pytest.mark.parametrize("name", ["meta.family", "meta.case.family"])
def test_a_flag_names_a_key_that_few_rows_have(name):
    meta = [{f"header-{n}": ["x"]} | ({"family": "F", "case": {"family": "F"}} if n < 2 else {}) for n in range(300)]
    rows = quiet.run_locally(documents("rare", 300) | {"meta": meta}, family_column=name, with_="family")
    assert rows["family"].to_pylist().count("F") == 2


def test_large_documents_that_stand_together_do_not_all_go_in_one_page(tmp_path):
    text = "x" * 300_000
    with open(tmp_path / "table.parquet", "wb") as file:
        write_frame({"id": list(range(64)), "text": [text] * 64}, file)
    written, value = (tmp_path / "table.parquet").read_bytes(), len(text).to_bytes(4, "little") + text.encode()
    most_in_a_page = 2**31 // (64 << 20) - 1  # if each had the largest size
    assert written.count(value) == 64
    assert value * most_in_a_page not in written
