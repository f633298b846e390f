"""Mail, and the keywords that answer a refusal."""

import mailbox
import zipfile
from contextlib import closing
from email.message import EmailMessage
from pathlib import Path

import capline
import pandas as pd
import pytest
from cluster import CLASSIFIER, Cluster


def mail(number):
    message = EmailMessage()
    message["Subject"] = "deal"
    message.set_content(f"Grüße, and agreement {number}.\n", cte="base64")
    message.add_attachment(f"Note {number}".encode(), "text", "plain", filename="note.txt")
    if number == 1:
        message.add_attachment(b"%PDF-1.4", "application", "pdf", filename="scan.pdf")
    return message.as_string()


def test_a_model_reads_a_frames_mail_as_a_person_does(tmp_path):
    frame = pd.DataFrame({"id": [1, 2], "text": [mail(1), mail(2)]})
    texts = [text for n in (1, 2) for text in (f"Subject: deal\n\nGrüße, and agreement {n}.\n", f"Note {n}")]
    plain = capline.run_locally({"id": list("abcd"), "text": texts}, model=CLASSIFIER).to_pandas()
    with pytest.raises(capline.Incomplete) as raised:
        capline.run_locally(frame, model=CLASSIFIER)
    rows = raised.value.table.to_pandas().set_index("id")
    assert list(rows.index) == ["1", "1/1-note.txt", "1/2-scan.pdf", "2", "2/1-note.txt"]
    assert "damaged" in rows.problem["1/2-scan.pdf"]
    assert list(rows.score.dropna()) == list(plain.score)

    with closing(Cluster(tmp_path)) as cluster:
        cluster.found()
        job = capline.Client(home=cluster.home).submit(frame, model=CLASSIFIER, cap="100%")
        with pytest.raises(capline.Incomplete):
            job.wait()
        assert job.results(partial=True) == raised.value.table


def test_the_flag_that_a_refusal_names_works_as_a_keyword():
    frame = pd.DataFrame({"id": ["a", "b"], "text": ["one", "two"], "attachments": [[{"scan_result": "Please see the advice."}], None]})
    with pytest.raises(capline.BadInput, match="ignore.column"):
        capline.run_locally(frame)
    assert len(capline.run_locally(frame, ignore_column="attachments")) == 2
    with pytest.raises(capline.BadInput, match="given twice"):
        capline.run_locally(frame, text_column=["id", "text"])


def test_a_folder_of_native_files_gives_rows(tmp_path):
    with closing(mailbox.mbox(tmp_path / "in.mbox")) as box:
        box.add(mail(2))
    with zipfile.ZipFile(tmp_path / "all.zip", "w") as archive:
        archive.write(Path(__file__).parents[2] / "internal/customer/intake/testdata/natives/open-aes-128.pdf", "lease.pdf")
    rows = capline.run_locally(tmp_path, model=CLASSIFIER).to_pandas().set_index("id")
    assert sorted(rows.index) == ["all.zip/lease.pdf", "in.mbox/1.eml", "in.mbox/1.eml/1-note.txt"]
    plain = capline.run_locally({"id": ["a"], "text": ["The lease ends in May.\nAsk Ann\n\n"]}, model=CLASSIFIER).to_pandas()
    assert rows.score["all.zip/lease.pdf"] == plain.score[0]
