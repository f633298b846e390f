package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAReleaseArchiveHasEveryFileThatItsPagesLinkTo(t *testing.T) {
	root := os.DirFS("../..")
	script, err := fs.ReadFile(root, "scripts/release")
	must(t, err)
	shipped := strings.Fields(string(regexp.MustCompile(`(?m)^shipped=\((.*)\)$`).FindSubmatch(script)[1]))
	link, links := regexp.MustCompile(`\]\(([^)#:\s]+)[)#]`), 0
	for _, top := range shipped {
		must(t, fs.WalkDir(root, top, func(page string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(page) != ".md" {
				return err
			}
			text, err := fs.ReadFile(root, page)
			for _, found := range link.FindAllSubmatch(text, -1) {
				target := path.Join(path.Dir(page), string(found[1]))
				folder, _, _ := strings.Cut(target, "/")
				if _, err := fs.Stat(root, target); err != nil || !slices.Contains(shipped, folder) {
					t.Errorf("%s links to %s, which the archive lacks", page, target)
				}
				links++
			}
			return err
		}))
	}
	if links == 0 {
		t.Error("found no links")
	}
}
