// Command own-readers times the readers of PDFs and mail that use no parser of another's, and saves the texts that they give.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"capline/experiments/own-readers/mail"
	"capline/experiments/own-readers/pdf"
	"capline/internal/base/must"
	"capline/internal/customer/intake/extract"
)

func main() {
	if len(os.Args) < 3 {
		fmt.Fprintln(os.Stderr, "usage: own-readers OUT FILE...")
		os.Exit(2)
	}
	must.Get(0, os.MkdirAll(os.Args[1], 0o700))
	var total time.Duration
	for _, name := range os.Args[2:] {
		content := must.Get(os.ReadFile(name))
		work, start := extract.AllowanceFor(len(content)), time.Now()
		result := work.Run(func() extract.Result {
			if pdf.Is(name, content) {
				return pdf.Read(content, work)
			}
			return mail.Read(content, nil, work)
		})
		total += time.Since(start)
		must.Get(0, os.WriteFile(filepath.Join(os.Args[1], filepath.Base(name)+".txt"), append(result.Text, result.Unreadable...), 0o600))
	}
	fmt.Println(total)
}
