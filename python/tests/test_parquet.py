"""Parquet as other programs write and read it."""

import datetime
import decimal
import json
import random
import subprocess
import uuid
from pathlib import Path

import capline
import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster import EMBEDDER, PROGRAM, documents

quiet = capline.Client(progress=False)
ROWS = 300


def table():
    """Documents, beside a column of each type that a real table may have."""
    choose, day = random.Random(1), datetime.datetime(2020, 1, 2, 3, 4, 5)
    others = {
        "sent": [day], "day": [day.date()], "price": [decimal.Decimal("-12.50")], "ok": [True, False], "ratio": [0.5, float("nan")], "nothing": [],
        "image": [b"\xff\xd8\xff"], "vector": [[0.1, None], []], "tags": [["a", None, "b"], []], "grid": [[[1], [], None, [2, 3]]],
        "meta": [{"to": [{"name": "x", "size": 1}, None], "by": None}],
    }  # fmt: skip
    columns = documents("parquet", ROWS) | {"family": [n % 7 + 1000 if n % 3 else None for n in range(ROWS)]}
    columns["text"][5:8] = [None, 'a "contract"\\\n\tfür 😀\x00', "invoice payment " * 100_000]
    return pa.table({name: choose.choices([*values, None], k=ROWS) for name, values in others.items()} | columns)


def rows_of(path, **flags):
    return quiet.run_locally(path, with_="family", **flags).sort_by("id")


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    path = tmp_path_factory.mktemp("plain") / "rows.jsonl"
    path.write_text("".join(json.dumps(row) + "\n" for row in table().select(["id", "text", "family"]).to_pylist()))
    return rows_of(path)


def by_arrow(**options):
    return lambda rows, path: pq.write_table(rows, path, **options)


def by_duckdb(options):
    return lambda rows, path: duckdb.connect().register("rows", rows).execute(f"COPY rows TO '{path}' (FORMAT parquet, {options})")


def as_spark_does(rows, path):
    path.mkdir()
    for part, start in enumerate([0, 200, ROWS]):
        pq.write_table(rows.slice(start, 200), path / f"part-{part:05}-c000.snappy.parquet", flavor="spark", store_schema=False, write_page_checksum=True)
        (path / f".part-{part:05}-c000.snappy.parquet.crc").write_bytes(b"crc\0")
    (path / "_SUCCESS").touch()


WRITERS = {f"arrow {codec}": by_arrow(compression=codec) for codec in ["none", "snappy", "gzip", "brotli", "zstd", "lz4"]} | {
    "small pages and groups": by_arrow(row_group_size=70, data_page_size=64, write_batch_size=3, dictionary_pagesize_limit=256),
    "delta encodings": by_arrow(data_page_version="2.0", use_dictionary=False, column_encoding={"id": "DELTA_BINARY_PACKED", "text": "DELTA_BYTE_ARRAY"}),
    "pandas": lambda rows, path: rows.to_pandas().astype({"text": "category"}).sample(frac=1, random_state=1).to_parquet(path),
    "polars": lambda rows, path: pl.from_arrow(rows).write_parquet(path, row_group_size=100),
    "polars lz4": lambda rows, path: pl.from_arrow(rows).lazy().sink_parquet(path, compression="lz4"),
    "duckdb": by_duckdb("COMPRESSION zstd"),
    "duckdb v2": by_duckdb("PARQUET_VERSION v2"),
    "duckdb by family": by_duckdb("PARTITION_BY (family)"),
    "arrow by family": lambda rows, path: pq.write_to_dataset(rows, path, partition_cols=["family"]),
    "spark": as_spark_does,
}


@pytest.mark.parametrize("writer", WRITERS)
def test_any_writer_gives_the_rows_of_json_lines(writer, expected, tmp_path):
    WRITERS[writer](table(), tmp_path / "written")
    assert rows_of(tmp_path / "written") == expected


FRAMES = {
    "arrow": lambda rows: rows,
    "batches": lambda rows: rows.to_reader(),
    "dict": lambda rows: rows.to_pydict(),
    "pandas with an index": lambda rows: rows.to_pandas().set_index("id").assign(mixed=[1, "a", None] * (ROWS // 3)),
    "polars": lambda rows: pl.from_arrow(rows).cast({"text": pl.Categorical, "id": pl.UInt32}),
    "lazy polars": lambda rows: pl.from_arrow(rows).lazy(),
    "duckdb": duckdb.from_arrow,
}


@pytest.mark.parametrize("kind", FRAMES)
def test_any_frame_gives_them_too(kind, expected):
    assert rows_of(FRAMES[kind](table())) == expected


@pytest.mark.parametrize(
    "given, returned",
    [
        (pa.array([-(2**63), 2**63 - 1]), None),
        (pa.array([1, 2**64 - 1], pa.uint64()), None),
        (pa.array(["1", "2"]), None),
        (pa.array([1, 2**32 - 1], pa.uint32()), pa.array([1, 2**32 - 1])),
        (pa.array([1.0, 2e15]), pa.array([1, 2 * 10**15])),
        (pa.array([-7, 10**18], pa.decimal128(38, 0)), pa.array([-7, 10**18])),
        (pa.array([uuid.UUID(int=5).bytes], pa.uuid()), pa.array([str(uuid.UUID(int=5))])),
        (pa.array([datetime.datetime(1969, 1, 2, 3, 4, 5, 6)]), pa.array(["1969-01-02 03:04:05.000006"])),
    ],
)
def test_ids_come_back_whole(given, returned, tmp_path):
    pq.write_table(pa.table({"id": given, "text": [f"text {n}" for n in range(len(given))]}), tmp_path / "written")
    rows = quiet.run_locally(tmp_path / "written")
    assert rows["id"].combine_chunks() == (returned or given)
    frame = {"id": given, "text": [f"text {n}" for n in range(len(given))]}
    if returned and returned.type == pa.string():
        with pytest.raises(capline.BadInput, match="does not join"):
            quiet.run_locally(frame)
    else:
        assert quiet.run_locally(frame) == rows


def test_columns_that_parquet_cannot_hold_are_no_obstacle():
    columns = {"id": [1, 2], "text": ["invoice", float("nan")], "meta": [{}, {}], "hash": [2**70, None]}
    relation = duckdb.sql("SELECT *, INTERVAL 1 DAY AS age FROM (VALUES (1, 'invoice'), (2, NULL)) t(id, text)")
    for frame in [columns, pd.DataFrame(columns).assign(size=pd.cut([1, 2], 2)), relation]:
        assert quiet.run_locally(frame, text_column="text", no_families=True) == quiet.run_locally({"id": [1, 2], "text": ["invoice", None]})


@pytest.mark.parametrize("writer", ["arrow lz4", "polars lz4"])
def test_lz4_gives_back_ids_that_do_not_compress(writer, tmp_path):
    ids = random.Random(2).sample(range(2**62), 3000)
    WRITERS[writer](pa.table(documents("lz4", 3000) | {"id": ids}), tmp_path / "written")
    assert quiet.run_locally(tmp_path / "written")["id"].to_pylist() == ids


def test_an_index_that_pandas_stores_as_a_range_is_a_column(tmp_path):
    pd.DataFrame({"doc_no": [7, 8], "text": ["a", "b"]}, pd.RangeIndex(5, 1, -3, name="id")).to_parquet(tmp_path / "written")
    assert quiet.run_locally(tmp_path / "written")["id"].to_pylist() == [5, 2]


def test_a_member_of_a_struct_or_a_map_can_be_named():
    tags = pa.array([[("a", "b"), ("thread", "T")]], pa.map_(pa.string(), pa.string()))
    rows = rows_of({"mail": [{"key": "k", "body": "words"}], "tags": tags}, id_column="mail.key", text_column="mail.body", family_column="tags.thread")
    assert rows.select(["id", "family"]).to_pylist() == [{"id": "k", "family": "T"}]


def test_every_reader_gets_typed_embeddings(tmp_path):
    def written(name):
        subprocess.run([PROGRAM, "try", "in.parquet", "--model", EMBEDDER, "-o", name, "--home", "home"], cwd=tmp_path, check=True)
        return str(tmp_path / name)

    pq.write_table(pa.table(documents("vectors", 9)), tmp_path / "in.parquet")
    path, lines = written("out.parquet"), Path(written("out.jsonl")).read_text().splitlines()
    vectors = pa.array([json.loads(line)["embedding"] for line in lines], pa.list_(pa.float32())).to_pylist()
    assert pl.read_parquet(path).schema == {"id": pl.Int64, "label": pl.String, "problem": pl.String, "embedding": pl.List(pl.Float32), "truncated": pl.Boolean}
    assert pl.read_parquet(path)["embedding"].to_list() == vectors
    assert [list(vector) for vector in pd.read_parquet(path)["embedding"]] == vectors
    assert [row[0] for row in duckdb.read_parquet(path).select("embedding").fetchall()] == vectors


@pytest.mark.parametrize("text", [{0: "first", 1: "second"}, {"first", "second"}, "ab", b"ab"])
def test_a_column_whose_items_are_not_its_rows_is_refused(text):
    with pytest.raises(TypeError, match='column "text" is a'):
        capline.run_locally({"id": [100, 101], "text": text})
