package pdf

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"capline/internal/customer/intake/extract"
)

// PDFium runs in processes of its own, which can be killed. Code that wazero can interrupt takes three times as long.

// processName is the only argument of such a process, in place of the program's name.
const processName = "capline-pdf"

// mostMemory is PDFium's for one file.
const mostMemory = 512 << 20

// This works in any program that can extract text, such as a customer's own or a test, with no line in its main.
func init() {
	if len(os.Args) == 1 && os.Args[0] == processName {
		serve(gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout))
		os.Exit(0)
	}
}

// A reply follows the start, and each file. Its Failure is the process's own.
type reply struct {
	Result  extract.Result
	Failure string
}

// serve gives each file a fresh instance, so that no text depends on another file. It ends when the parent has gone.
func serve(in *gob.Decoder, out *gob.Encoder) {
	signal.Ignore(os.Interrupt) // A terminal signals the whole family.
	debug.SetGCPercent(200)
	pool, err := start()
	runtime.GOMAXPROCS(1)
	for answer := (reply{}); ; {
		var instance pdfium.Pdfium
		if err == nil {
			instance, err = pool.GetInstanceWithContext(context.Background())
		}
		if err != nil {
			answer.Failure = err.Error()
		}
		var content []byte
		if errors.Join(out.Encode(answer), err) != nil || in.Decode(&content) != nil {
			return
		}
		work := extract.AllowanceFor(len(content))
		answer.Result = work.Run(func() extract.Result { return (&reading{Pdfium: instance, work: work}).read(content) })
		_ = instance.Kill() // That drops its memory, and runs none of its code.
	}
}

// cacheFolder is empty if the user has none, which costs only time.
func cacheFolder() string {
	folder, err := os.UserCacheDir()
	if folder = filepath.Join(folder, "capline", "pdfium"); err != nil || os.MkdirAll(folder, 0o700) != nil {
		return ""
	}
	return folder
}

// start does without the cache if that is full or damaged.
func start() (pdfium.Pool, error) {
	if folder := cacheFolder(); folder != "" {
		if cache, err := wazero.NewCompilationCacheWithDir(folder); err == nil {
			if pool, err := startWith(cache); err == nil {
				return pool, nil
			}
		}
	}
	return startWith(wazero.NewCompilationCache())
}

func startWith(cache wazero.CompilationCache) (pdfium.Pool, error) {
	const pageBytes = 64 << 10
	return webassembly.Init(webassembly.Config{
		Context:  experimental.WithCompilationWorkers(context.Background(), runtime.GOMAXPROCS(0)),
		MaxTotal: 1, Stdout: io.Discard, Stderr: io.Discard, RandomSource: rand.NewChaCha8([32]byte{}),
		FSConfig: wazero.NewFSConfig(), // By default it could read and write every file of this machine.
		RuntimeConfig: wazero.NewRuntimeConfig().WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling).
			WithCompilationCache(cache).WithMemoryLimitPages(mostMemory / pageBytes).WithDebugInfoEnabled(false),
	})
}
