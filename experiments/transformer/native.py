#!/usr/bin/env python3
"""Times a model on one native core, in PyTorch and ONNX Runtime, by turns with modules under `capline try`.

    taskset -c 9 native.py MODEL DATA DOCUMENTS MODULE.wasm...

It needs torch, transformers, onnx and onnxruntime. Each figure is the least time of five rounds. A module's
includes reading, tokenizing and starting, and a native one only the network.
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import onnxruntime
import torch
from onnxruntime.quantization import quantize_dynamic
from transformers import BertForSequenceClassification

sys.path.append(str(Path(__file__).parents[2] / "examples" / "transformer"))
from reference import text_of, tokenizer_of


def main(model: Path, data: Path, documents: Path, modules: list[str], scratch: Path) -> None:
    torch.set_num_threads(1)
    torch.set_grad_enabled(False)
    tokenizer = tokenizer_of(model, 128)
    inputs = [np.array([tokenizer.encode(text_of(path)).ids]) for path in sorted(documents.iterdir())]
    network = BertForSequenceClassification.from_pretrained(model, attn_implementation="eager").eval()
    floats, bytes_ = scratch / "f32.onnx", scratch / "int8.onnx"
    torch.onnx.export(network, (torch.tensor(inputs[0]),), floats, input_names=["ids"], dynamic_axes={"ids": {1: "tokens"}}, dynamo=False)
    quantize_dynamic(floats, bytes_)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1

    def in_torch() -> None:
        for ids in inputs:
            network(torch.tensor(ids))

    def in_onnx(session: onnxruntime.InferenceSession) -> None:
        for ids in inputs:
            session.run(None, {"ids": ids})

    def in_sandbox(module: str) -> None:
        command = ["capline", "try", str(documents), "--encoding", "raw", "--function", module, "--data", str(data)]
        subprocess.run(command, check=True, capture_output=True)

    runners: dict[str, Callable[[], None]] = {"PyTorch": in_torch}
    runners |= {f"ONNX Runtime, {path.stem}": partial(in_onnx, onnxruntime.InferenceSession(path, options)) for path in (floats, bytes_)}
    runners |= {module: partial(in_sandbox, module) for module in modules}
    least = dict.fromkeys(runners, float("inf"))
    for _ in range(5):
        for name, run in runners.items():
            start = time.perf_counter()
            run()
            least[name] = min(least[name], time.perf_counter() - start)
    print(f"{len(inputs)} documents of {np.mean([ids.size for ids in inputs]):.0f} tokens")
    for name, seconds in least.items():
        print(f"{1000 * seconds / len(inputs):6.1f} ms  {name}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(sys.argv[1]), Path(sys.argv[2]), Path(sys.argv[3]), sys.argv[4:], Path(folder))
