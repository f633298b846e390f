// Print writes to standard output a module that gives each document an embedding of 384 numbers.
package main

import (
	"os"

	"capline/internal/base/must"
	"capline/internal/lab/drill/embedder"
)

func main() { must.Get(os.Stdout.Write(embedder.Module(1536, 1536))) }
