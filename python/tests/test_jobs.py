"""The client, against a real cluster."""

import io
import os
import re
import signal
import subprocess
import sys
import tomllib
from contextlib import closing

import capline
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import tiny
from cluster import CHECKOUT, CLASSIFIER, EMBEDDER, OWNERS, PROGRAM, Cluster, bucket, documents
from huggingface_hub.constants import HF_HOME

pytestmark = pytest.mark.xdist_group("cluster")  # They share one.

# With these terms one owner is left, who cannot check its own work.
STUCK = {"cap": "100%", "exclude": OWNERS[1:]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with closing(Cluster(tmp_path_factory.mktemp("cluster"))) as cluster:
        cluster.found()
        yield cluster


@pytest.fixture
def own_cluster(tmp_path):
    with closing(Cluster(tmp_path)) as cluster:
        cluster.found()
        yield cluster


@pytest.fixture
def logged_in(cluster, monkeypatch):
    monkeypatch.setenv("CAPLINE_HOME", str(cluster.home))


def test_importing_loads_no_large_library():
    code = "import capline, sys; assert not {'torch', 'numpy', 'pyarrow', 'pandas', 'polars'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_the_client_needs_none_of_the_converters_packages(logged_in, tmp_path):
    extra = tomllib.loads((CHECKOUT / "python/pyproject.toml").read_text())["project"]["optional-dependencies"]["convert"]
    absent = [re.split("[<>=]", package)[0].replace("-", "_").replace("protobuf", "google") for package in extra] + ["huggingface_hub"]
    code = f"""
import sys

class Absent:
    def find_spec(self, name, *_):
        if name in {absent}:
            raise ModuleNotFoundError(f"No module named {{name!r}}", name=name)

sys.meta_path.insert(0, Absent())
import capline, capline.__main__
documents = {documents("no torch", 10)}
rows = capline.submit(documents, model="s3://models/classify", cap="100%").wait().results()
assert len(rows) == 10 and rows == capline.run_locally(documents, model={str(CLASSIFIER)!r})
try:
    capline.converted("some/model")
except capline.Refusal as refusal:
    print(refusal)
sys.exit(capline.__main__.main(["convert", "some/model", "--task", "embed", "-o", {str(tmp_path / "m")!r}]))
"""
    with bucket("models/classify", CLASSIFIER.read_bytes()) as environment:
        environment |= {"XDG_CACHE_HOME": str(tmp_path)}
        ran = subprocess.run([sys.executable, "-c", code], env=os.environ | environment, capture_output=True, text=True)
    assert ran.returncode == 2 and "[convert]" in ran.stdout and "[convert]" in ran.stderr, ran.stderr


def test_a_pandas_frame_joins_its_results_and_is_known_in_any_form(cluster, logged_in, tmp_path, capsys):
    frame = pd.DataFrame(documents("pandas", 40)).rename(columns={"id": "n", "text": "words"})
    terms = {"cap": "100%", "id_column": "n", "text_column": "words", "exclude": "Acme Corp", "require": ["nda"], "no_combine": True}
    job = capline.submit(frame, name="-mail", **terms).wait()
    assert "Back that folder up" in capsys.readouterr().err
    assert job.status().state == "finished" and job.audit().verified
    assert job.results() == capline.run_locally(frame, id_column="n", text_column="words")
    assert len(frame.merge(job.results(id_heading="n").to_pandas(), on="n")) == 40
    assert not job.audit(owner=cluster.run("readers", "Acme Corp")["number"])["given"]["groups"]
    assert capline.job("-mail") == job and job in capline.jobs()

    frame.to_csv(tmp_path / "a.csv", index=False)
    frame.to_parquet(tmp_path / "a.parquet")
    for same in [tmp_path / "a.csv", str(tmp_path / "a.parquet"), pl.from_pandas(frame).reverse()]:
        assert capline.submit(same, **terms) == job
    with pytest.raises(capline.Held) as refusal:
        capline.submit(frame, **terms, checks=2)
    assert refusal.value.job == job
    assert job.save(tmp_path / "rows.parquet")["labelled"] == 40
    job.delete()
    with pytest.raises(capline.NotFound):
        job.status()


def test_polars_batches_and_a_rerun(logged_in):
    frame = pl.DataFrame(documents("polars", 30, first=100))
    first = capline.submit(frame.head(20), model=EMBEDDER, cap="100%")
    with pytest.raises(capline.Held, match="--only-new"):
        capline.submit(frame, model=EMBEDDER, cap="100%")
    second = capline.submit(frame, model=EMBEDDER, cap="100%", only_new=True)
    joined = frame.join(pl.from_arrow(capline.results(first.wait(), second.wait())), on="id")
    assert len(joined) == 30 and joined["embedding"].dtype == pl.List(pl.Float32)
    assert capline.audit(first, second).verified

    rerun = first.rerun(model=CLASSIFIER, params={"scores": True, "token_checksum": True}).wait()
    assert first.rerun(model=CLASSIFIER, params={"token_checksum": True, "scores": True}) == rerun != first
    types = rerun.results().select(["id", "score", "scores", "truncated"]).schema.types
    assert types == [pa.int64(), pa.float64(), pa.list_(pa.float64()), pa.bool_()]


def test_a_matter_has_the_rows_of_all_its_batches(logged_in):
    frame, terms = documents("matter", 12), {"model": EMBEDDER, "cap": "100%", "matter": "acme"}
    capline.submit({name: column[:8] for name, column in frame.items()}, **terms).wait()
    frame["text"][-1] = frame["text"][0]
    second = capline.submit(frame, run_here_for="0s", **terms)
    matter = capline.matter("acme").wait()
    assert matter.results().sort_by("id").to_pylist() == capline.run_locally(frame, model=EMBEDDER).to_pylist()
    assert matter.jobs()[1] == second and matter.audit()["exposure"]["of"]["documents"] == 11
    with pytest.raises(capline.NotFound):
        capline.matter("zenith")


def test_a_job_in_slices_is_one_job(cluster, logged_in):
    frame, usual = documents("slices", 60, first=1000), cluster.run("cluster", "slicing")
    cluster.run("cluster", "slicing", "--groups", "20", "--machines", "1")
    try:
        job = capline.submit(frame, cap="100%", docs_per_group=1).wait()
    finally:
        cluster.run("cluster", "slicing", "--groups", str(usual["groups"]), "--machines", str(usual["machines"]))
    rerun = job.rerun(no_combine=True).wait()
    for run in [job, rerun]:
        status = run.status()
        assert status.state == "finished" and [part["groups"] for part in status["slices"]] == [20, 20, 20]
        assert run.results() == capline.run_locally(frame) and run.audit().verified
        assert {part["id"] for part in status["slices"]} & {listed.id for listed in capline.jobs()} == {run.id}
    job.delete(with_reruns=True)
    with pytest.raises(capline.NotFound):
        rerun.status()


def test_a_job_that_cannot_finish(logged_in):
    frame = documents("stuck", 10, first=200)
    job = capline.submit(frame, model=EMBEDDER, **STUCK)
    with pytest.raises(TimeoutError):
        job.wait(timeout=0.2)
    with pytest.raises(TimeoutError):
        job.wait(np.int64(1))
    with pytest.raises(capline.Incomplete):
        job.results()
    assert pl.from_arrow(job.results(partial=np.True_)).select("problem", "embedding").rows() == [("no result", None)] * 10
    job.cancel()
    with pytest.raises(capline.Incomplete, match="cancelled"):
        job.wait()
    assert job.finish(frame) == capline.run_locally(frame, model=EMBEDDER)


def test_ids_come_back_with_their_spaces_which_make_no_document_new(logged_in, tmp_path):
    frame = pd.DataFrame(documents("spaces", 4) | {"id": ["a ", " b", "c\u00a0", "d"], "family": ["a", "a", None, None]})
    assert capline.run_locally(frame, with_="family").select(["id", "family"]).to_pydict() == {"id": list(frame["id"]), "family": ["a", "a", "", ""]}
    job = capline.submit(frame, **STUCK)
    job.cancel()
    frame.to_csv(tmp_path / "a.csv", index=False)
    for same in [tmp_path / "a.csv", frame]:
        assert job.finish(same)["id"].to_pylist() == list(frame["id"])


def test_no_kind_of_list_loses_an_exclusion(cluster, logged_in):
    frame, names = documents("lists", 10, first=400), OWNERS[1:]
    job = capline.submit(frame, cap="100%", exclude=names, require="nda")
    assert job.status()["terms"]["readers"] == {"require": ["nda"], "exclude": sorted(cluster.run("readers", name)["number"] for name in names)}
    for kind in [set, tuple, pd.Series, pd.Index, pd.Categorical, pl.Series, np.array, pa.array, lambda names: dict.fromkeys(names).keys()]:
        assert capline.submit(frame, cap="100%", exclude=kind(names), require=kind(["nda"])) == job
    for unfit in [(name for name in names), iter([]), map(str, names), pd.DataFrame(columns=names), pd.DataFrame(), dict.fromkeys(names, False), b""]:
        for keyword in ["exclude", "require"]:
            with pytest.raises(capline.BadInput, match=f"{keyword}= "):
                capline.plan(frame, cap="100%", **{keyword: unfit})


def test_an_interrupt_ends_the_program_and_leaves_the_job_and_no_file(logged_in, tmp_path):
    code = f"import capline, sys; sys.modules['ipykernel'] = sys; capline.submit({documents('interrupt', 10, first=300)}, name='long', wait=True, **{STUCK})"
    with subprocess.Popen(
        [sys.executable, "-c", "import signal; signal.signal(signal.SIGINT, signal.default_int_handler);" + code],
        stderr=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": str(tmp_path)},
    ) as notebook:  # fmt: skip
        assert any("Waiting for" in line for line in notebook.stderr)
        assert not os.listdir(tmp_path)
        notebook.send_signal(signal.SIGINT)
        assert notebook.stderr.read().endswith("KeyboardInterrupt\n")
    assert capline.job("long").status().state == "held"
    with pytest.raises(capline.TimeLimit):
        capline.job("long").wait(0)
    cursor = capline.job("long").results(since="start").schema.metadata[b"cursor"].decode()
    assert len(capline.job("long").results(since=cursor)) == 0


def test_a_terminals_interrupt_ends_a_call_in_a_thread(logged_in):
    call = f"capline.submit, {documents('thread', 10, first=400)}, wait=True, **{STUCK}"
    code = f"import capline, concurrent.futures as f, sys; sys.modules['ipykernel'] = sys; f.ThreadPoolExecutor().submit({call}).result()"
    with subprocess.Popen(
        [sys.executable, "-c", "import signal; signal.signal(signal.SIGINT, signal.default_int_handler);" + code], stderr=subprocess.PIPE, text=True, start_new_session=True
    ) as script:
        try:
            assert any("Waiting for" in line for line in script.stderr)
            os.killpg(script.pid, signal.SIGINT)
            assert "KeyboardInterrupt" in script.communicate(timeout=120)[1]
        finally:
            script.kill()


def test_mistakes_are_exceptions(cluster, logged_in, tmp_path):
    frame = documents("mistakes", 10)
    for words, given, options in [
        ("unknown flag: --text-colum", frame, {"text_colum": "text"}),
        ("nobody", frame, {"exclude": "nobody"}),
        ("%", frame, {"cap": 0.5}),
        ("missing.model", frame, {"model": "missing.model"}),
        ("no ID column", {"text": ["a"]}, {}),
        ('row 2: duplicate ID "1"', {"id": [1, 1], "text": ["a", "b"]}, {}),
        ("not UTF-8", {"id": [1], "text": [b"\xff"]}, {}),
        ("no documents", pd.DataFrame(frame).head(0), {}),
        ("Series", pd.Series(frame["text"]), {}),
        ("Series", pl.Series(frame["text"]), {}),
        ("differ in length", frame | {"id": [1]}, {}),
        ('column "id"', frame | {"id": 1}, {}),
    ]:
        with pytest.raises(capline.BadInput, match=words):
            capline.submit(given, **options)
    for options in [{"summary": True}, {"output": tmp_path / "rows.csv"}, {"format": "csv"}]:
        with pytest.raises(capline.BadInput, match="job.save"):
            capline.run_locally(frame, **options)
        with pytest.raises(capline.BadInput, match="job.save"):
            capline.results("any", **options)
    with pytest.raises(capline.Held) as small:
        capline.plan(frame, **STUCK)
    assert small.value.report["terms"]["groups"] == 2
    with pytest.raises(capline.Denied):
        capline.Client(home=tmp_path).jobs()
    assert capline.Client(home=tmp_path, token=(cluster.home / "customer.token").read_text()).jobs() == capline.jobs()
    with pytest.raises(capline.Failed, match="PATH"):
        capline.Client(program=tmp_path / "none").jobs()
    with pytest.raises(capline.Failed, match="ended with code 1"):
        capline.Client(program="false").jobs()


def test_a_restore_and_a_merge(own_cluster, tmp_path):
    client, frame = capline.Client(home=own_cluster.home), pl.DataFrame(documents("restore", 20))
    terms = {"cap": "100%", "no_combine": True, "exclude": OWNERS[:3]}
    job = client.submit(frame, **terms).wait()
    rows = job.results()
    own_cluster.run("backup", tmp_path / "backup", "--config", own_cluster.config)
    own_cluster.stop_servers()
    with pytest.raises(capline.Unreachable):
        job.results(patience="1ms")
    own_cluster.restore(tmp_path / "backup")
    assert client.submit(frame.to_pandas(), patience="5m", **terms) == job and job.results() == rows

    own_cluster.run("owners", "merge", OWNERS[0], OWNERS[-1])
    with pytest.raises(capline.OverCap) as finding:
        job.results()
    assert finding.value.table == rows
    with pytest.raises(capline.OverCap) as finding:
        job.audit()
    assert finding.value.report["verdict"] == "qualified"


@pytest.mark.parametrize("kind, task, field", [("roberta", "classify", "score"), ("roberta", "embed", "embedding"), ("llama", "prompt", "reason")])
def test_a_model_is_converted_once_for_what_it_was_saved_for(kind, task, field, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    folder = tiny.save(tmp_path / "saved", kind, task)
    params = {"prompt": "Spam?", "labels": ["Yes", "No"], "reason": True} if task == "prompt" else None
    assert field in capline.run_locally(documents("models", 2), model=folder, params=params).column_names
    [kept] = (tmp_path / "capline/models").iterdir()
    written = kept.stat().st_mtime_ns
    assert capline.converted(folder) == kept and kept.stat().st_mtime_ns == written
    assert field in capline.run_locally(documents("models", 2), model=kept, task=task, params=params).column_names
    with pytest.raises(capline.BadInput, match=f"was converted to {task}"):
        capline.run_locally(documents("models", 2), model=kept, task="classify" if task == "embed" else "embed", params=params)


def test_the_example(cluster, logged_in, tmp_path):
    reviews, file = ["A wonderful, moving film.", "Dull and far too long.", "I loved every minute.", "A waste of an evening."], io.BytesIO()
    pl.DataFrame({"id": [901, 902, 903, 904], "text": reviews}).write_parquet(file)
    with bucket("reviews/2026.parquet", file.getvalue()) as environment:
        command = [sys.executable, CHECKOUT / "examples/pipeline.py", "s3://reviews/2026.parquet", "Acme Corp", "100%"]
        printed = subprocess.check_output(command, cwd=tmp_path, text=True, env=os.environ | environment | {"XDG_CACHE_HOME": str(tmp_path), "HF_HOME": HF_HOME})
    assert [line.split()[1:3] for line in printed.splitlines()[1:5]] == [["901", "POSITIVE"], ["902", "NEGATIVE"], ["903", "POSITIVE"], ["904", "NEGATIVE"]]
    assert capline.jobs()[-1].status()["terms"]["readers"]["exclude"] == [int(cluster.run("readers", "Acme Corp")["number"])]


def test_a_jobs_rows_meet_a_frames_other_columns(logged_in):
    frame = pd.DataFrame(documents("joined", 10) | {"sender": "Ann", "hot": [True, False] * 5})
    job = capline.submit(frame, model=CLASSIFIER, include_column="sender", cap="100%").wait()
    rows = job.results(carry="sender", input=frame)
    assert rows.equals(capline.run_locally(frame, model=CLASSIFIER, include_column="sender", carry="sender")) and rows["sender"].to_pylist() == ["Ann"] * 10
    sought = rows["label"][0].as_py()
    (found,) = job.validate("hot", frame[["id", "hot"]], positive=sought)["validations"][0]["labels"]
    assert (found["recall"]["count"], found["recall"]["of"]) == (rows["label"].to_pylist()[::2].count(sought), 5)


def test_the_shared_login_is_all_that_a_program_needs(cluster, tmp_path):
    [invitation] = cluster.run("invite", "--role", "customer", "containers")["invitations"]
    share = [PROGRAM, "login", "--share", "--token", invitation["token"], "--home", tmp_path / "discarded"]
    login, batch = subprocess.check_output(share, text=True).strip(), documents("deposited", 5)
    first, second, third = (capline.Client(token=login, home=tmp_path / name) for name in ["one", "two", "three"])
    job = first.submit(batch, model=CLASSIFIER, cap="100%", name="deposited").wait()
    assert second.job("deposited").results().equals(job.results())
    assert third.submit(batch, model=CLASSIFIER, cap="100%", name="deposited").id == job.id
