"""Tiny models with random weights. Run as a program, it writes those that the Go tests use, and PyTorch's outputs."""

import json
import os
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import tokenizers
import torch
import transformers
from capline import convert
from capline.samples import SAMPLES
from sentence_transformers import SentenceTransformer

PROGRAM = os.environ.get("CAPLINE", "capline")
SPECIAL = {"bos_token": "<s>", "pad_token": "<pad>", "eos_token": "</s>", "unk_token": "<unk>"}
TEMPLATE = "{% for m in messages %}<s>{{ m.role }}\n\n{{ m.content | trim }}</s>{% endfor %}<s>{{ 'assistant\n\n' }}"


def byte_tokenizer(template=None):
    t = tokenizers.Tokenizer(tokenizers.models.BPE())
    t.pre_tokenizer, t.decoder = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False), tokenizers.decoders.ByteLevel()
    t.post_processor = tokenizers.processors.RobertaProcessing(("</s>", 2), ("<s>", 0))
    alphabet = t.pre_tokenizer.alphabet()
    t.train_from_iterator(SAMPLES, tokenizers.trainers.BpeTrainer(vocab_size=400, special_tokens=list(SPECIAL.values()), initial_alphabet=alphabet))
    return transformers.PreTrainedTokenizerFast(tokenizer_object=t, chat_template=template, **SPECIAL)


def save(folder, kind, task, tokenizer=None, dtype=torch.float32, **settings):
    tokenizer = tokenizer or byte_tokenizer(TEMPLATE if task == "prompt" else None)
    sizes = {"hidden_size": 48, "num_hidden_layers": 2, "num_attention_heads": 4, "max_position_embeddings": 256, "pad_token_id": 1, "eos_token_id": 2}
    sizes |= {"hidden_dim" if kind == "distilbert" else "intermediate_size": 80, "vocab_size": len(tokenizer) + 8, "bos_token_id": 0}
    sizes |= {"num_key_value_heads": 2} if task == "prompt" else {"num_labels": 3}
    loader = getattr(transformers, "AutoModel" + {"classify": "ForSequenceClassification", "embed": "", "prompt": "ForCausalLM"}[task])
    model = loader.from_config(transformers.AutoConfig.for_model(kind, **sizes | settings))
    torch.manual_seed(0)
    # The library's own values are so small, and its biases so plain, that a missing part would hardly show.
    for name, weight in model.named_parameters():
        is_gain = weight.dim() == 1 and name.endswith("weight")
        weight.data.normal_(is_gain, 0.2 if weight.dim() == 1 else weight.shape[1] ** -0.5)
    model.to(dtype).save_pretrained(folder)
    tokenizer.save_pretrained(folder)
    if task == "embed":
        SentenceTransformer(str(folder)).save(str(folder), create_model_card=False)
    return str(folder)


def write_for_go(folder):
    cases = {}
    for task, kind in {"classify": "roberta", "embed": "roberta", "prompt": "llama"}.items():
        with TemporaryDirectory() as scratch, torch.no_grad():
            source = convert.read(save(scratch, kind, task), task)
            convert.write(source, task, folder / f"{task}.model", 16 if task == "embed" else 8)
            outputs = [vars(source.expect(text)) | {"text": text} for text in [sample[:900] for sample in SAMPLES]]
            cases[task] = {"params": source.params, "outputs": outputs}
    (folder / "pytorch.json").write_text(json.dumps(cases, separators=(",", ":"), default=lambda numbers: numbers.round(4).tolist()) + "\n")


if __name__ == "__main__":
    write_for_go(Path(sys.argv[1]))
