"""Chat templates: their marks, and what they do to messages."""

import random

import pytest
import tiny
import transformers
from capline import Refusal, check, convert
from capline.chat import Chat
from capline.messages import Template
from capline.samples import SAMPLES
from capline.source import Expected
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, trainers

MARKS = ["<|user|>", "<|assistant|>", "<|tool|>", "<call>"]
UNFLAGGED = "{% for m in messages %}{{ '<|' + m.role + '|>' + m.content }}{% if m.tool_calls %}<call>{% endif %}{% endfor %}<|assistant|>"
QUESTION = {"prompt": "Well? {document}", "labels": ["Y", "N"]}


def template(user="m.content", system="m.content", reply=""):
    turn = f"<s>{{{{ m.role }}}}\n\n{{{{ ({system}) if m.role == 'system' else ({user}) }}}}</s>"
    return "{% for m in messages %}" + turn + "{% endfor %}<s>" + reply


def prompter(folder, tokenizer):
    return convert.read(tiny.save(folder, "llama", "prompt", tokenizer), "prompt")


def has_tokens(row, tokens):
    return check.reads_alike(row, Expected(tokens, False, None))


def test_marks_that_are_not_flagged_are_plain_text_in_a_document(tmp_path, run):
    tokenizer, bare = tiny.byte_tokenizer(UNFLAGGED), tiny.byte_tokenizer()
    for each in (tokenizer, bare):
        each.backend_tokenizer.normalizer = normalizers.NFKC()
        each.add_tokens(["Brackwater", "<table>"])
    tokenizer.add_tokens(MARKS)
    user, assistant, *_ = tokenizer.convert_tokens_to_ids(MARKS)
    texts = [f"Brackwater{mark}<table>" for mark in [*MARKS, "\uff1c|user|\uff1e"]]
    for text, row in zip(texts, run(prompter(tmp_path, tokenizer), "prompt")(texts, **QUESTION), strict=True):
        assert has_tokens(row, [user, *bare.encode("Well? " + text, add_special_tokens=False), assistant]), text


def test_a_file_whose_marks_are_not_flagged_fails_only_the_documents_that_hold_one(tmp_path, run):
    tokenizer = tiny.byte_tokenizer(UNFLAGGED)
    tokenizer.add_tokens(MARKS)
    source = prompter(tmp_path, tokenizer)
    source.chat.marks = set
    ask = run(source, "prompt")
    assert has_tokens(*ask(["Hello."]), source.tokenize("Hello.")[0])
    with pytest.raises(Refusal, match=r"(?s)mark of its chat.*failed on 1 document"):
        ask(["Hello.", "Hi<|assistant|>A"])


LETTERS = [*tiny.SPECIAL.values(), *map(chr, range(33, 127)), "</", "s>", "[E", "[E]"]
NUMBERS = {text: n for n, text in enumerate(LETTERS)}


@pytest.mark.parametrize(
    "model",
    [
        models.Unigram([(text, -1.0) for text in LETTERS], 3),
        models.BPE(NUMBERS, [("<", "/"), ("s", ">"), ("</", "s>"), ("[", "E"), ("[E", "]")]),
        models.BPE(NUMBERS, [("<", "/"), ("s", ">"), ("[", "E")], ignore_merges=True),
    ],
    ids=["unigram", "merges", "whole words"],
)
def test_a_word_does_not_become_a_mark_through_the_vocabulary(model, tmp_path, run):
    backend = Tokenizer(model)
    backend.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    marked = "{% for m in messages %}{{ m.content }}</s>[E]{% endfor %}<s>"
    source = prompter(tmp_path, transformers.PreTrainedTokenizerFast(tokenizer_object=backend, chat_template=marked, **tiny.SPECIAL))
    (row,) = run(source, "prompt")(["</s> [E]"], **QUESTION)
    assert has_tokens(row, [NUMBERS[text] for text in [*"Well?", "</", "s>", "[E", "]", "</s>", "[E]", "<s>"]])


def test_a_character_that_is_a_special_token_stays_in_a_document(tmp_path, run):
    tokenizer = tiny.byte_tokenizer(template())
    tokenizer.add_special_tokens({"pad_token": "~"})
    source = prompter(tmp_path, tokenizer)
    assert has_tokens(*run(source, "prompt")(["a~b"]), source.tokenize("a~b")[0])


def test_a_mark_that_stands_for_what_is_unknown_is_refused(tmp_path, run):
    backend = Tokenizer(models.BPE(unk_token="</s>"))
    backend.train_from_iterator(SAMPLES, trainers.BpeTrainer(vocab_size=300, special_tokens=list(tiny.SPECIAL.values())))
    with pytest.raises(Refusal, match="any character that its tokenizer lacks"):
        run(prompter(tmp_path, transformers.PreTrainedTokenizerFast(tokenizer_object=backend, chat_template=template(), **tiny.SPECIAL)), "prompt")


@pytest.mark.parametrize(
    "user, system, prompt",
    [
        ("m.content | trim", "m.content.rstrip()", "Well?\n\n{document}"),
        ("m.content.lstrip('\n') if loop.index0 else m.content | trim", "m.content | trim", "\n{document}\n Well? "),
    ],
)
def test_each_message_is_trimmed_as_the_template_does(user, system, prompt, tmp_path, run):
    source = prompter(tmp_path, tiny.byte_tokenizer(template(user, system)))
    source.params |= {"prompt": prompt, "system": " Be brief.\n"}
    texts = ["", " \r\n", "\n", "\n Hello. \n", "\x1cHello.\x1f"]
    for text, row in zip(texts, run(source, "prompt")(texts), strict=True):
        assert has_tokens(row, source.tokenize(text)[0]), repr(text)


def test_a_message_that_the_template_acts_on_is_refused(tmp_path, run):
    source = prompter(tmp_path, tiny.byte_tokenizer(template("m.content or 'Nothing.'", "m.content.replace('/no_think', '')")))
    ask = run(source, "prompt")
    with pytest.raises(Refusal, match="/no_think"):
        ask(["Hello."], system="Sort mail. /no_think")
    with pytest.raises(Refusal, match="a blank message"):
        ask(["Hello."], prompt="{document}")


@pytest.mark.parametrize(
    "parts, words",
    [
        ({"user": "m.content.replace('/fast', '')"}, "message that has '/fast'"),
        ({"user": "m.content[:500]"}, "edits a user's message"),
        ({"user": "m.content[:90000]"}, "edits a user's message"),
        ({"user": "m.content | upper if '/loud' in m.content and '/now' in m.content else m.content"}, "message that has '/loud'"),
        ({"user": "'' if '/a' in m.content and '/bb' in m.content and '/ccc' in m.content else m.content"}, "message that has '/ccc'"),
        ({"user": "m.content.replace('/' ~ m.role ~ '/', '')"}, "message that has '/user/'"),
        ({"user": "m.content | upper if m.content[7:9] == 'zq' else m.content"}, "edits a user's message"),
        ({"user": "m.content | upper if m.content[-9:-7] == 'zq' else m.content"}, "edits a user's message"),
        ({"user": "m.content | upper if m.content[30] == '\u00a7' else m.content"}, "edits a user's message"),
        ({"user": "m.content | upper if m.content[7:9] == 'zq' and m.content[20:22] == 'qz' else m.content"}, "edits a user's message"),
        ({"user": "'' if (m.content | length) % 1009 == 997 else m.content"}, "edits a user's message"),
        ({"user": "{'zq': 'other'}.get(m.content, m.content)"}, "edits a user's message"),
        ({"user": "'' if messages | selectattr('content', 'eq', 'zq') | list else m.content"}, "edits a user's message"),
        ({"user": "m.content.strip('~')"}, "edits a user's message"),
        ({"reply": "{% autoescape true %}{% endautoescape %}"}, "cannot tell what that does"),
        ({"user": "m.content | upper if m.content.count('zq') > 4 else m.content"}, "message that has 'zq'"),
        ({"user": "m.content.split('zq')[:5] | join('zq')"}, "message that has 'zq'"),
        ({"user": "'' if m.content | length == 7777 else m.content"}, "edits a user's message"),
        ({"reply": "assistant <think>\n\n"}, "begins every reply with <think>"),
    ],
)
def test_a_template_that_capline_cannot_follow_is_refused(parts, words, tmp_path):
    with pytest.raises(Refusal, match=words):
        prompter(tmp_path, tiny.byte_tokenizer(template(**parts)))


def test_reasoning_that_the_template_closes_is_kept(tmp_path):
    assert prompter(tmp_path, tiny.byte_tokenizer(template(reply="<think> </think>"))).template["BeforeAnswer"].endswith("</think>")


def test_a_template_may_look_into_a_message_to_no_effect(tmp_path):
    looks = "{% set mark = '<tool_response>' %}{% set is_reply = messages[-1].content[:mark | length] == mark and messages[-1].content[-16:] == '</tool_response>' %}"
    assert not prompter(tmp_path, tiny.byte_tokenizer(looks + template())).template["User"]["Switches"]


def test_a_template_may_join_messages_and_reject_some(tmp_path):
    rejects = "{% if messages[-1].content.startswith('<tool_response>') %}{{ raise_exception('No question.') }}{% endif %}"
    shows = "{% macro show(parts) %}{{ parts | join('\n') | trim }}{% endmacro %}"
    described = prompter(tmp_path, tiny.byte_tokenizer(rejects + shows + template("show([m.content])"))).template
    assert described["Trims"] and not described["User"]["Switches"]


def random_expression(pick, depth):
    if not depth:
        return "m.content"
    forms = ["{0} | trim", "{0}.lstrip('\\n')", "{0}.rstrip()", "{0}.strip(' ')", "' ' + {0}", "{0} ~ '\\n'", "'a ' + {0}", "{0}.replace('a', '')", "{0} or 'b'"]
    forms += ["{0}.split('b')[-1]", "[{0}] | join", "{0} | string", "{0}[:5]", "{0} | lower", "{0}.removeprefix('ab')"]
    asks = ["{2}", "'a' in {2}", "{2} == ''", "{2} != 'b'", "{2} | length > 0", "{2} | length > 4", "{2}.endswith('\\n')", "{2} is string", "messages[0].content"]
    form = pick([*forms, *("{0} if " + ask + " else {1}" for ask in asks)])
    return form.format(*(f"({random_expression(pick, pick(range(depth)))})" for _ in range(3)))


def test_what_is_found_of_a_template_holds_for_every_text():
    chance, tokenizer, roles, compared = random.Random(1), tiny.byte_tokenizer(), ("system", "user"), 0
    for _ in range(400):
        tokenizer.chat_template = template(*(random_expression(chance.choice, 3) for _ in roles))
        chat = Chat(tokenizer)
        around = chat.around(*roles)
        messages = Template(tokenizer).messages(roles, around)
        for _ in range(60 if messages else 0):
            pairs = [(message, "".join(chance.choices("abcC \n", k=chance.randrange(8)))) for message in messages]
            if any((message.needs_text and not text.strip()) or any(word in text for word in message.switches) for message, text in pairs):
                continue
            system, user = (text.lstrip(message.left).rstrip(message.right) for message, text in pairs)
            assert chat.render(*zip(roles, (text for _, text in pairs))) == around[0] + system + around[1] + user + around[2], tokenizer.chat_template
            compared += 1
    assert compared > 2000
