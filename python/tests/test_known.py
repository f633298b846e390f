"""Known issues, each under its name in docs/known-issues.md."""

import pytest
import tiny
from capline import Refusal
from test_chat import prompter, template


@pytest.mark.xfail(reason="probing-misses-a-templates-edit", raises=pytest.fail.Exception)
def test_a_template_that_acts_on_one_place_in_a_message_is_refused(tmp_path):
    edits = template("m.content | upper if m.content[7:9] == 'zq' else m.content")
    with pytest.raises(Refusal):
        prompter(tmp_path, tiny.byte_tokenizer(edits))
