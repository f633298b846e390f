import pytest
import tiny
import torch
import transformers
from capline import Refusal, convert
from safetensors.torch import load_file
from sentence_transformers import SentenceTransformer
from sentence_transformers.sentence_transformer import modules


def in_shards(model, folder):
    model.save_pretrained(folder, max_shard_size="50KB")


def in_pytorchs_format(model, folder):
    torch.save(model.state_dict(), folder / "pytorch_model.bin")


def as_a_variant(model, folder):
    model.half().save_pretrained(folder, variant="fp16")


@pytest.mark.parametrize("save", [in_shards, in_pytorchs_format, as_a_variant])
@pytest.mark.parametrize(
    "kind, task, loader",
    [("bert", "classify", "AutoModelForSequenceClassification"), ("bert", "embed", "AutoModel"), ("llama", "prompt", "AutoModelForCausalLM")],
)
def test_a_second_set_of_weights_is_refused_unless_it_is_a_copy(save, kind, task, loader, tmp_path):
    source = tiny.save(tmp_path, kind, task, tie_word_embeddings=True)
    model = getattr(transformers, loader).from_pretrained(source)
    save(model, tmp_path)
    convert.read(source, task)
    last = list(model.parameters())[-1]
    last.data = last.data + 1
    save(model, tmp_path)
    with pytest.raises(Refusal, match=r"two sets of weights.*model\.safetensors"):
        convert.read(source, task)


def test_a_second_set_for_a_dense_layer_is_refused(tmp_path):
    parts = [*SentenceTransformer(tiny.save(tmp_path / "body", "bert", "embed")), modules.Dense(48, 48)]
    SentenceTransformer(modules=parts).save(str(tmp_path / "whole"), create_model_card=False)
    dense = tmp_path / "whole" / "2_Dense"
    torch.save({name: -weight for name, weight in load_file(dense / "model.safetensors").items()}, dense / "pytorch_model.bin")
    with pytest.raises(Refusal, match="2_Dense/pytorch_model.bin"):
        convert.read(str(tmp_path / "whole"), "embed")


def test_the_index_of_shards_that_are_gone_is_no_set(tmp_path):
    source = tiny.save(tmp_path, "bert", "classify")
    (tmp_path / "model.safetensors.index.json").write_text('{"weight_map": {"a": "model-00001-of-00002.safetensors"}}')
    assert convert.read(source, "classify").labels
