import numpy as np
import pytest
import torch
from capline import check, convert
from capline.samples import SAMPLES
from tiny import PROGRAM


@pytest.fixture(autouse=True)
def no_gradients():
    with torch.no_grad():
        yield


@pytest.fixture
def run(tmp_path):
    """Converts a model, and returns a function that gives capline's rows for texts."""

    def converted(source, task, bits=8):
        convert.write(source, task, tmp_path / "converted", bits)
        return lambda texts, **params: check.run_model(PROGRAM, tmp_path / "converted", source.params | params, texts)

    return converted


@pytest.fixture
def assert_as_in_pytorch(run):
    """With 16 bits rounding hides no mistake."""

    def compare(source, task):
        texts = [*SAMPLES, "", " \n"] + ["a <pad> b <pad>"] * (task != "prompt")
        for text, row in zip(texts, run(source, task, bits=16)(texts), strict=True):
            expected = source.expect(text)
            assert check.reads_alike(row, expected), text
            np.testing.assert_allclose(row.get("embedding") or row["scores"], expected.numbers, atol=2e-3 * max(1, np.abs(expected.numbers).max()))

    return compare
