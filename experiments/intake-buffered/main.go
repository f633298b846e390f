// Intake-buffered is the design that internal/customer/intake does not use: read the load
// file twice in order, and hold each family's rows until its last one arrives.
// It takes a CSV with the columns id, family and text. See journal/intake.md.
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: intake-buffered FILE.csv")
	}
	start := time.Now()
	ids, sizes := map[string]bool{}, map[string]int{}
	err := eachRow(os.Args[1], func(row []string) {
		if ids[row[0]] {
			log.Fatalf("duplicate ID %q", row[0])
		}
		ids[strings.Clone(row[0])] = true
		sizes[strings.Clone(row[1])]++
	})
	fmt.Println(len(ids), "documents checked in", time.Since(start))

	start = time.Now()
	waiting, families := map[string][][]string{}, 0
	err = errors.Join(err, eachRow(os.Args[1], func(row []string) {
		family := row[1]
		if waiting[family] = append(waiting[family], row); len(waiting[family]) == sizes[family] {
			delete(waiting, family)
			families++
		}
	}))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(families, "families read in", time.Since(start))
}

func eachRow(path string, visit func([]string)) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	rows := csv.NewReader(file)
	for isHeader := true; ; isHeader = false {
		row, err := rows.Read()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if !isHeader {
			visit(row)
		}
	}
}
