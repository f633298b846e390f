package kernel_test

import (
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// sources returns the kernel's code, with its deck and roster.
func sources() []string {
	paths := append(must.Get(filepath.Glob("*.go")), must.Get(filepath.Glob("*/*.go"))...)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
}

// The list names what is allowed, so it bans time, os, fmt, errors, math/rand, crypto/rand, sync, unsafe and the policy, among all else.
func TestTheKernelHasNoClockChanceLockTextOrPolicy(t *testing.T) {
	allowed := strings.Fields(`bytes crypto/aes crypto/cipher crypto/sha256 encoding/binary encoding/json io iter maps math/bits slices
		base/codec base/image base/must base/paged base/sparse kernel/deck kernel/roster proto/exchange proto/feed proto/ident proto/job proto/transcript`)
	for _, path := range sources() {
		ast.Inspect(must.Get(parser.ParseFile(token.NewFileSet(), path, nil, 0)), func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.ImportSpec:
				if name := must.Get(strconv.Unquote(node.Path.Value)); !slices.Contains(allowed, strings.TrimPrefix(name, "capline/internal/")) {
					t.Errorf("%s imports %s", path, name)
				}
				return false
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%s has a goroutine or a channel", path)
			case *ast.BasicLit:
				// The headers of snapshots are the only strings.
				if node.Kind == token.FLOAT || node.Kind == token.STRING && !strings.HasPrefix(node.Value, `"capline `) {
					t.Errorf("%s has the literal %s", path, node.Value)
				}
			}
			return true
		})
	}
}

func TestTheKernelHasAtMost2800LinesOfCode(t *testing.T) {
	total := 0
	for _, path := range sources() {
		source, lines := must.Get(os.ReadFile(path)), map[int]bool{}
		file := token.NewFileSet().AddFile(path, -1, len(source))
		var s scanner.Scanner
		s.Init(file, source, nil, 0)
		for at, kind, _ := s.Scan(); kind != token.EOF; at, kind, _ = s.Scan() {
			lines[file.Line(at)] = true
		}
		total += len(lines)
	}
	if t.Logf("%d lines", total); total > 2800 {
		t.Error("an auditor must be able to read all of it: move what no promise rests on to the policy")
	}
}

// The package comment's claim rests on the policy's holding nothing but these.
func TestThePolicyCanReachNothingThatWritesToTheKernel(t *testing.T) {
	banned := strings.Fields("kernel.Kernel kernel.Job kernel.Entry kernel.NewEntry kernel.LoadArchive")
	paths := append(must.Get(filepath.Glob("../policy/*.go")), must.Get(filepath.Glob("../policy/*/*.go"))...)
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		ast.Inspect(must.Get(parser.ParseFile(token.NewFileSet(), path, nil, 0)), func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.ImportSpec:
				if name := node.Path.Value; name == `"unsafe"` || name == `"reflect"` || strings.Contains(name, "internal/ledger") {
					t.Errorf("%s imports %s", path, name)
				}
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && slices.Contains(banned, pkg.Name+"."+node.Sel.Name) {
					t.Errorf("%s uses kernel.%s", path, node.Sel.Name)
				}
			}
			return true
		})
	}
}
