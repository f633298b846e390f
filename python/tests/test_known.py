"""Known issues, each under its name in docs/known-issues.md."""

import pandas as pd
import pytest
from capline._cells import as_array
import tiny
from capline import Refusal
from test_chat import prompter, template


@pytest.mark.xfail(reason="probing-misses-a-templates-edit", raises=pytest.fail.Exception)
def test_a_template_that_acts_on_two_texts_together_is_refused(tmp_path):
    edits = template("m.content | upper if '/loud' in m.content and '/now' in m.content else m.content")
    with pytest.raises(Refusal):
        prompter(tmp_path, tiny.byte_tokenizer(edits))


@pytest.mark.xfail(reason="attachments-unseen-in-pandas-own-arrays")
def test_any_collection_of_attachments_stays_a_list():
    assert as_array([pd.array(["b"]), None]).to_pylist() == [["b"], None]


@pytest.mark.xfail(reason="unused-column-with-back-references-fills-memory")
def test_values_that_refer_to_each_other_are_not_multiplied():
    thread = [{} for _ in range(6)]
    for mail in thread:
        mail["thread"] = thread
    assert as_array(thread).nbytes < 2000
