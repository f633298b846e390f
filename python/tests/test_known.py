"""Known issues, each under its name in docs/known-issues.md."""

import pytest
import tiny
from capline import Refusal
from test_chat import prompter, template


@pytest.mark.xfail(reason="probing-misses-a-templates-edit", raises=pytest.fail.Exception)
def test_a_template_that_acts_on_two_places_in_a_message_is_refused(tmp_path):
    edits = template("m.content | upper if m.content[7:9] == 'zq' and m.content[20:22] == 'qz' else m.content")
    with pytest.raises(Refusal):
        prompter(tmp_path, tiny.byte_tokenizer(edits))
