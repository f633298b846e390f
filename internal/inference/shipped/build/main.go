// Build makes module.wasm.zst in the current folder. The same sources and release of Go give the same bytes on any machine.
package main

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

func main() {
	if err := build(); err != nil {
		log.Fatal(err)
	}
}

func build() error {
	dir, err := os.MkdirTemp("", "module")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // It is only scratch.
	path := filepath.Join(dir, "module.wasm")
	command := exec.CommandContext(context.Background(), "go", "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=",
		"-o", path, "capline/internal/inference/module")
	command.Env, command.Stderr = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "GOWASM=", "GOFLAGS=", "GOEXPERIMENT="), os.Stderr
	if err := command.Run(); err != nil {
		return err
	}
	wasm, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	return os.WriteFile("module.wasm.zst", compressor.EncodeAll(wasm, nil), 0o644)
}
