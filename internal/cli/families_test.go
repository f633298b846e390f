package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/drill/embedder"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/spec"
)

func familyModule(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "f.wasm")
	noError(t, os.WriteFile(path, functiontest.Reactor(t, functiontest.Family), 0o600))
	return path
}

func TestAFunctionOfWholeFamiliesIsNotRunOnFilesThatWereJoinedUnasked(t *testing.T) {
	t.Parallel()
	firm, mail, module := newIdleCustomer(t), t.TempDir(), familyModule(t)
	for _, name := range []string{"ann", "bob"} {
		rows := fmt.Sprintf(`{"id":"%s1","family":"F0","text":"a mail of %[1]s"}`+"\n"+`{"id":"%[1]s2","family":"F1","text":"a note of %[1]s"}`+"\n", name)
		noError(t, os.WriteFile(filepath.Join(mail, name+".jsonl"), []byte(rows), 0o600))
	}
	submit := []string{mail, "--cap", "100%", "--no-combine"}
	job := firm.submit(submit...)
	id := job.ID.String()

	noError(t, os.Remove(filepath.Join(job.Folder, "reading")))
	for _, command := range [][]string{{"results", id, "--partial"}, {"rerun", id, "--function", module}} {
		if said := firm.run(exitFailed, command...); !strings.Contains(said, "how its input was read") {
			t.Error(said)
		}
	}
	firm.submit(submit...)

	for _, command := range [][]string{{"rerun", id}, {"finish", id, mail}} {
		if said := firm.run(exitUsage, append(command, "--function", module)...); !strings.Contains(said, "--joined-families shared") {
			t.Error(said)
		}
	}
	firm.run(exitOK, "try", mail, "--joined-families", "apart")
	firm.run(exitOK, "finish", id, mail, "--joined-families", "shared", "--function", module, "--params", paramsFile(t, "plain"))
}

func paramsFile(t *testing.T, params string) string {
	path := filepath.Join(t.TempDir(), "params")
	noError(t, os.WriteFile(path, []byte(params), 0o600))
	return path
}

func TestAKeptFamilyThatRunsInPiecesIsInDoubt(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	input := []string{batchOf(t, 0, spec.MaxGroupDocs+21, "F", spec.MaxGroupDocs+1), "--function", familyModule(t), "--large-families", "local", "--docs-per-group", "20"}
	id := firm.submit(append(input, "--cap", "100%")...).ID.String()
	for _, command := range [][]string{{"results", id, "--partial"}, append([]string{"try"}, input...)} {
		if said := firm.run(exitIncomplete, command...); !strings.Contains(said, "in doubt for 2,0") {
			t.Error(said)
		}
	}
}

func TestFinishTakesLongLinesAndSavesThemBeforeTheyFillItsMemory(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	input, module := batchOf(t, 0, 45, "", 0), filepath.Join(t.TempDir(), "f.wasm")
	noError(t, os.WriteFile(module, embedder.Module(900_000, 900_000), 0o600))
	job := firm.submit(input, "--function", module, "--cap", "100%", "--result-bytes", "200")
	firm.run(exitOK, "finish", job.ID.String(), input, "--result-bytes", "1000000", "--summary")
	if files := must.Get(os.ReadDir(filepath.Join(job.Folder, jobdir.LocalDir))); len(files) < 2 {
		t.Error("40 MB of rows were saved at once")
	}
}

func TestFamiliesThatWereKeptApartHaveDifferentNames(t *testing.T) {
	input := fileNamed(t, "in.csv", "id,family,text\nA1,1,a mail\nA2,1,its file\nid,family,text\nB1,1,a note\nB2,1,its sheet\n")
	if _, rows, _ := runHere(t, "try", input, "--with", "family", "--joined-families", "apart"); strings.Count(rows, ",1\n") != 2 || strings.Count(rows, ",1 (2)\n") != 2 {
		t.Error(rows)
	}
}

func TestAFamilyIsNamedForTheDocumentAtItsTop(t *testing.T) {
	input := filepath.Join(t.TempDir(), "in.csv")
	noError(t, os.WriteFile(input, []byte("id,ParentID,text\nC,B,inner\nB,A,zip\nA,,mail\n"), 0o600))
	if _, rows, _ := runHere(t, "try", input, "--with", "family"); strings.Count(rows, ",A\n") != 3 {
		t.Error(rows)
	}
}

func TestANestedFamilyIsNamedForItsTopUnderAFamilyKey(t *testing.T) {
	input := fileNamed(t, "in.csv", "id,bates,parent_id,text\nC,N3,N2,inner\nB,N2,N1,zip\nA,N1,,mail\n")
	if code, rows, said := runHere(t, "try", input, "--with", "family", "--family-key", "bates"); code != exitOK || strings.Count(rows, ",N1\n") != 3 {
		t.Error(rows, said)
	}
}

func TestASplitFamilysRowsAreInDoubtUntilFinishRunsItWhole(t *testing.T) {
	t.Parallel()
	args := []string{batchOf(t, 0, 100, "BOARD", 70), "--function", familyModule(t), "--result-bytes", "1048576", "--large-families", "split"}
	if code, rows, said := runHere(t, append([]string{"try"}, args...)...); code != exitIncomplete || strings.Count(rows, "apart:") != 70 {
		t.Error(code, rows, said)
	}
	firm := newIdleCustomer(t)
	id := firm.submit(append(args, "--cap", "40%")...).ID.String()
	if rows := firm.run(exitOK, "finish", id, args[0]); strings.Count(rows, "of-70") != 70 {
		t.Error(rows)
	}
}

func TestNewMembersOfAKeptFamilyAreNotRunWithoutTheRestOfIt(t *testing.T) {
	t.Parallel()
	firm, module := newIdleCustomer(t), familyModule(t)
	for batch, c := range []struct{ old, added, code int }{{50, 0, exitOK}, {50, 3, exitOK}, {0, 3, exitHeld}, {0, 1, exitHeld}, {49, 2, exitHeld}} {
		input := exportOf(t, 110, func(row int) (string, string) {
			note := map[bool]int{true: row, false: 1000*batch + row}[row < c.old]
			return map[bool]string{true: "BOARD"}[row < c.old+c.added], fmt.Sprint("note ", note)
		})
		content := strings.ReplaceAll(string(must.Get(os.ReadFile(input))), `"id":"D`, fmt.Sprintf(`"id":"B%d-`, batch))
		said := firm.run(c.code, append([]string{"submit", fileNamed(t, "in.jsonl", content), "--function", module}, keepingLarge...)...)
		if c.code == exitHeld && !strings.Contains(said, "this input lacks members") {
			t.Error(said)
		}
	}
}

func TestCopiesOfOtherTextsDoNotStandInForAKeptFamilysMembers(t *testing.T) {
	t.Parallel()
	firm, module := newIdleCustomer(t), familyModule(t)
	for batch, c := range []struct {
		texts []string
		code  int
	}{
		{[]string{"advice", "logo 0", "logo 0"}, exitOK},
		{[]string{"memo", "logo 0", "logo 0", "logo 0"}, exitHeld},
		{[]string{"memo", "logo 0", "logo 1", "logo 2"}, exitHeld},
		{[]string{"memo", "advice", "logo 0", "logo 0"}, exitOK},
	} {
		input := exportOf(t, 110, func(row int) (string, string) {
			if row < len(c.texts) {
				return "MAIL", c.texts[row]
			} else if batch == 0 && row >= 60 {
				return "BOARD", fmt.Sprint("logo ", row-60)
			}
			return "", fmt.Sprint("note ", 1000*batch+row)
		})
		input = edited(t, input, `"id":"D`, fmt.Sprintf(`"id":"B%d-`, batch))
		said := firm.run(c.code, append([]string{"submit", input, "--function", module}, keepingLarge...)...)
		if c.code == exitHeld && !strings.Contains(said, "this input lacks members") {
			t.Error(said)
		}
	}
}

// exportWithParents has some rows of "id,parent,text", and twenty that are new and in no family.
func exportWithParents(t *testing.T, number int, rows string) string {
	for row := range 20 {
		rows += fmt.Sprintf("L%d-%d,,note %[1]d of %[2]d\n", number, row)
	}
	path := filepath.Join(t.TempDir(), "export.csv")
	noError(t, os.WriteFile(path, []byte("id,ParentID,text\n"+rows), 0o600))
	return path
}

func TestNewMembersAreNotRunWithAPartOfTheirFamilyInAnyProfile(t *testing.T) {
	terms, stories := append([]string{"--function", familyModule(t)}, keepingLarge...), map[string]func(*testing.T, idleCustomer){}
	for name, c := range map[string]struct {
		family, again string
		members, part int
	}{
		"sent":                        {"MAIL", "MAIL", 3, 0},
		"sent and named for its head": {"D0", "D0", 3, 2},
		"a lone mail":                 {"", "D0", 1, 0},
		"kept":                        {"F7", "F7", 50, 1},
		"kept and renamed":            {"F7", "F9", 50, 49},
	} {
		stories[name] = func(t *testing.T, firm idleCustomer) {
			id := firm.submit(append([]string{batchOf(t, 0, 100, c.family, c.members)}, terms...)...).ID.String()
			with := func(old int) []string {
				return append([]string{underOtherIDs(t, exportOf(t, 100, func(row int) (string, string) {
					return map[bool]string{true: c.again}[row < old+3], fmt.Sprint("note ", map[bool]int{false: 1000}[row < old]+row)
				}))}, terms...)
			}
			other := firm.colleague()
			other.refuses("another family, pass --other-matter "+id[:10], with(c.part)...)
			if c.members == 1 { // One text under a new ID may be a further member's.
				other.refuses("--same-matter "+id[:10], with(1)...)
				other.submit(append(with(1), "--other-matter", id)...)
				return
			}
			other.submit(with(c.members)...)
		}
	}
	// The last is a parent that this matter's export leaves out.
	for _, family := range []string{"F7", "D0", "MAIL", "D120"} {
		stories["another matter has "+family] = func(t *testing.T, firm idleCustomer) {
			id := firm.submit(append([]string{batchOf(t, 0, 150, family, 3)}, terms...)...).ID.String()
			next := append([]string{batchOf(t, 1000, 100, family, 2)}, terms...)
			firm.refuses("--other-matter "+id[:10], next...)
			firm.submit(append(next, "--other-matter", id)...)
			firm.submit(append([]string{batchOf(t, 2000, 100, family, 2), "--other-matter", "all"}, terms...)...)
		}
	}
	stories["the only new member has a known text"] = func(t *testing.T, firm idleCustomer) {
		firm.submit(append([]string{batchOf(t, 0, 100, "MAIL", 3)}, terms...)...)
		late := underOtherIDs(t, exportOf(t, 100, func(row int) (string, string) {
			if row == 0 {
				return "MAIL", "note 50"
			}
			return "", fmt.Sprint("note ", 1000+row)
		}))
		firm.refuses("lacks members", append([]string{late}, terms...)...)
	}
	batch := func(t *testing.T, number int, rows string) []string {
		return append([]string{exportWithParents(t, number, rows)}, terms...)
	}
	for name, c := range map[string]struct{ early, late string }{
		"a late parent":             {"A2,A1,the terms\nA3,A1,the prices\n", "A1,,see these\n"},
		"a lone attachments parent": {"A2,A1,the terms\n", "A1,,see these\nA3,A1,the prices\n"},
		"a late sibling":            {"A2,A1,the terms\nA3,A1,the prices\n", "A4,A1,the dates\n"},
	} {
		stories[name] = func(t *testing.T, firm idleCustomer) {
			const other = "B%d,,see that %[1]d\nC%[1]d,B%[1]d,the notes %[1]d\n"
			firm.submit(batch(t, 1, fmt.Sprintf(other, 1)+c.early)...)
			firm.refuses("lacks members", batch(t, 2, fmt.Sprintf(other, 2)+c.late)...)
			firm.submit(batch(t, 2, fmt.Sprintf(other, 2)+c.early+c.late)...)
		}
	}
	stories["a corrected orphan"] = func(t *testing.T, firm idleCustomer) {
		firm.submit(batch(t, 1, "B1,,see that\nC1,B1,the notes\nA2,A1,Extraction failed.\n")...)
		firm.submit(batch(t, 2, "B1,,see that\nC1,B1,the notes\nA2,A1,the terms\n")...)
	}
	stories["corrected orphans make up for no missing sibling"] = func(t *testing.T, firm idleCustomer) {
		const others = "B1,,see that\nC1,B1,the notes\nD1,B1,the dates\n"
		firm.submit(batch(t, 1, others+"A2,A1,Extraction failed.\nA3,A1,Extraction failed.\nA4,A1,the prices\n")...)
		firm.refuses("lacks members", batch(t, 2, others+"A1,,see these\nA2,A1,the terms\nA3,A1,the names\n")...)
	}
	stories["weekly batches"] = func(t *testing.T, firm idleCustomer) {
		args := slices.Clone(terms)
		for week := range 3 {
			batch := batchOf(t, 1000*week, 100, "17@mail.example", 2+week)
			if week > 0 {
				said := firm.run(exitHeld, append([]string{"submit", batch}, terms...)...)
				args = append(slices.Clone(terms), strings.Fields(said[strings.Index(said, "--other-matter"):])...)
			}
			firm.submit(append(args, batch)...)
		}
	}
	eachFirm(t, stories)
}

func TestNewMembersOfANumberedFamilyAreNotRunWithoutIt(t *testing.T) {
	terms, stories := append([]string{"--function", familyModule(t)}, keepingLarge...), map[string]func(*testing.T, idleCustomer){}
	for name, submit := range map[string]func(idleCustomer, ...string) string{
		"this release": func(firm idleCustomer, args ...string) string { return firm.submit(args...).ID.String() },
		"525c198": func(firm idleCustomer, args ...string) string {
			return firm.submitWith(clustertest.Release(t, "525c198"), args...)
		},
	} {
		for _, isColleague := range []bool{false, true} {
			stories[fmt.Sprint(name, " ", isColleague)] = func(t *testing.T, firm idleCustomer) {
				id := submit(firm, append([]string{batchOf(t, 0, 100, "F7", 3)}, terms...)...)
				if isColleague {
					firm = firm.colleague()
				}
				more := append([]string{underOtherIDs(t, batchOf(t, 1000, 100, "F7", 2))}, terms...)
				firm.refuses("--same-matter "+id[:10], more...)
				firm.refuses("lacks members that the function must see", append(more, "--same-matter", id)...)
				grown := exportOf(t, 150, func(row int) (string, string) {
					return map[bool]string{true: "F7"}[row < 3 || row == 149], fmt.Sprint("note ", row)
				})
				if job := firm.submit(append([]string{grown}, terms...)...); job.Local != 1 || job.Documents != 49 {
					t.Errorf("of the whole export, %d ran here and %d were sent", job.Local, job.Documents)
				}
			}
		}
	}
	eachFirm(t, stories)
}

func TestALateNestedParentIsNotRunWithoutItsAttachments(t *testing.T) {
	t.Parallel()
	firm, terms := newIdleCustomer(t), append([]string{"--function", familyModule(t)}, keepingLarge...)
	early := exportOf(t, 100, func(row int) (string, string) {
		return map[int]string{0: "N0", 1: "N0", 3: "D2"}[row], fmt.Sprint("note ", row)
	})
	id := firm.submit(append(terms, edited(t, early, `"family":`, `"ParentID":`))...).ID.String()
	late := edited(t, underOtherIDs(t, batchOf(t, 1000, 100, "N1", 1)), `"family":`, `"ParentID":`)
	firm.refuses("--same-matter "+id[:10], append(terms, late)...)
	firm.refuses("at least 2 in all", append(terms, late, "--same-matter", id)...)
}

func TestACorrectedOrphanRunsBesideItsParent(t *testing.T) {
	t.Parallel()
	firm, terms := newIdleCustomer(t), append([]string{"--function", familyModule(t)}, keepingLarge...)
	firm.submit(append(terms, exportWithParents(t, 1, "B1,,see that\nC1,B1,the notes\nA2,A1,Extraction failed.\n"))...)
	firm.submit(append(terms, exportWithParents(t, 2, "B1,,see that\nC1,B1,the notes\nA2,A1,the terms\nA1,,see these\n"))...)
}

func TestARerunOfWholeFamiliesAsksWhatItsSubmitDidNot(t *testing.T) {
	module := familyModule(t)
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"a column that ties no rows": func(t *testing.T, firm idleCustomer) {
			links := exportOf(t, 100, func(row int) (string, string) { return map[int]string{0: "x1;x2"}[row], fmt.Sprint("note ", row) })
			id := firm.submit(edited(t, links, "family", "links"), "--family-column", "links", "--cap", "100%").ID.String()
			firm.run(exitOK, "cancel", id)
			if said := firm.run(exitUsage, "rerun", id, "--function", module); !strings.Contains(said, "--no-families") {
				t.Error(said)
			}
		},
		"another job with the name of a family": func(t *testing.T, firm idleCustomer) {
			first := firm.submit(batchOf(t, 0, 100, "F7", 3), "--cap", "100%").ID.String()
			second := firm.submit(underOtherIDs(t, batchOf(t, 1000, 100, "F7", 2)), "--cap", "100%").ID.String()
			firm.run(exitOK, "cancel", second)
			if said := firm.run(exitHeld, "rerun", second, "--function", module); !strings.Contains(said, "--other-matter "+first[:10]) {
				t.Error(said)
			}
			firm.run(exitOK, "rerun", second, "--function", module, "--other-matter", first)
		},
		"and finish takes no part of a family": func(t *testing.T, firm idleCustomer) {
			first, part := batchOf(t, 0, 100, "F7", 3), underOtherIDs(t, batchOf(t, 1000, 100, "F7", 2))
			whole := []string{"--function", module, "--params", paramsFile(t, "plain")}
			firm.run(exitOK, append([]string{"finish", firm.submit(first, "--cap", "100%").ID.String(), first}, whole...)...)
			if said := firm.run(exitHeld, append([]string{"finish", firm.submit(part, "--cap", "100%").ID.String(), part}, whole...)...); !strings.Contains(said, `"N0"`) {
				t.Error(said)
			}
		},
	})
}

func TestOfTwoBatchesThatRaceWithPartsOfAFamilyOneIsRefused(t *testing.T) {
	t.Parallel()
	firm, terms := newIdleCustomer(t), append([]string{"--function", familyModule(t)}, keepingLarge...)
	colleague, rest := firm.colleague(), append([]string{underOtherIDs(t, batchOf(t, 1000, 100, "F7", 2))}, terms...)
	code := firm.submitAround(func() { colleague.submit(append([]string{batchOf(t, 0, 100, "F7", 3)}, terms...)...) }, rest...)
	if code != exitHeld || firm.countJobs() != 1 {
		t.Errorf("exit code %d, and %d jobs", code, firm.countJobs())
	}
	firm.refuses("--same-matter", rest...)
}

func TestAMemberWhoseRowIsInAnotherMatterGetsOneOfItsOwn(t *testing.T) {
	t.Parallel()
	firm, terms := newIdleCustomer(t), append([]string{"--function", familyModule(t)}, keepingLarge...)
	const known = "A1,,see these\nA2,A1,the terms\n"
	first := firm.submit(append(terms, exportWithParents(t, 1, known+"A3,A1,the prices\n"))...).ID.String()
	if job := firm.submit(append(terms, exportWithParents(t, 2, known+"A4,A1,the dates\n"), "--other-matter", first)...); job.Local != 3 {
		t.Errorf("%d got rows here", job.Local)
	}
}

func TestCorrectedDocumentsThatNoSubmitLinkedAreReadAsOneMatterOnRequest(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	corrected := batchOf(t, 1000, 3, "", 0)
	args := []string{"results", firm.submit(input, "--cap", "100%").ID.String(), firm.submit(corrected, "--cap", "100%").ID.String()}
	firm.run(exitOK, "finish", args[1], input)
	firm.run(exitOK, "finish", args[2], corrected)
	firm.run(exitUsage, args...)
	final := edited(t, input, `"note 0"`, `"note 1000"`, `"note 1"`, `"note 1001"`, `"note 2"`, `"note 1002"`)
	if got := firm.run(exitOK, append(args, "--one-matter")...); !slices.Equal(sortedLines(got), sortedLines(firm.run(exitOK, "try", final))) {
		t.Error(got)
	}
}

// countUploads counts the jobs that had a document to send.
func (c idleCustomer) countUploads() int {
	return len(slices.DeleteFunc((course{idleCustomer: c}).jobs(), func(j client.JobStatus) bool { return j.Terms.Groups == 0 }))
}

func TestARerunIsNotPromisedToMendASplitFamily(t *testing.T) {
	var status client.JobStatus
	status.State, status.Terms.Documents = client.Finished, 1
	if said := judge(status, results.Tally{Doubted: 1}, false).Error(); !strings.Contains(said, "--failed` does so under the same cap, except for a family that was split") {
		t.Error(said)
	}
}

// exportOfWeek grows with each week, and has one mail with an attachment.
func exportOfWeek(t *testing.T, week int, attachment string) string {
	return exportOf(t, 30*(week+1), func(row int) (family, text string) {
		if text = fmt.Sprint("note ", row); row == 1 {
			text = attachment
		}
		return map[bool]string{true: "D0"}[row < 2], text
	})
}

func TestAnyBatchUndoesAChange(t *testing.T) {
	week := func(t *testing.T, number int, attachment string) []string {
		return append([]string{exportOfWeek(t, number, attachment)}, keepingLarge...)
	}
	expectLocal := func(t *testing.T, job submitReport, local int) {
		t.Helper()
		if job.Local != local || job.Existing {
			t.Errorf("%d ran here, or the job existed: %v", job.Local, job.Existing)
		}
	}
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"a colleagues": func(t *testing.T, firm idleCustomer) {
			firm.submit(week(t, 0, "the advice")...)
			firm.submit(week(t, 1, "Extraction failed.")...)
			expectLocal(t, firm.colleague().submit(week(t, 2, "the advice")...), 1)
		},
		"the first export again": func(t *testing.T, firm idleCustomer) {
			first := firm.submit(append(week(t, 0, "the advice"), "--name", "first")...)
			firm.submit(week(t, 1, "Extraction failed.")...)
			if repeated := firm.submit(append(week(t, 0, "the advice"), "--name", "first")...); repeated.ID != first.ID {
				t.Error("the first command, under its name, made a job")
			}
			undone := firm.submit(week(t, 0, "the advice")...)
			if expectLocal(t, undone, 1); firm.submit(week(t, 0, "the advice")...).ID != undone.ID {
				t.Error("the repeat made a job")
			}
		},
		"after every member changed": func(t *testing.T, firm idleCustomer) {
			firm.submit(week(t, 0, "the advice")...)
			firm.submit(append([]string{edited(t, exportOfWeek(t, 1, "Extraction failed."), `"note 0"`, `"No text."`)}, keepingLarge...)...)
			expectLocal(t, firm.submit(week(t, 2, "the advice")...), 2)
		},
		"made by 525c198": func(t *testing.T, firm idleCustomer) {
			release := clustertest.Release(t, "525c198")
			firm.submitWith(release, week(t, 0, "the advice")...)
			firm.submitWith(release, week(t, 1, "Extraction failed.")...)
			expectLocal(t, firm.submit(week(t, 2, "the advice")...), 1)
		},
	})
}

func TestATextThatIsRestoredAfterAnotherChangeRunsOnceMore(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	for week, attachment := range []string{"the advice", "Extraction failed.", "Extraction failed.", "the advice"} {
		export := exportOfWeek(t, week, attachment)
		if week >= 2 {
			export = edited(t, export, `"id":"D70","family":""`, `"id":"D70","family":"D0"`)
		}
		if job := firm.submit(append([]string{export}, keepingLarge...)...); job.Local != min(week, 1) {
			t.Errorf("in week %d, %d ran here", week+1, job.Local)
		}
	}
}

func TestAMemberWhoseTextIsRestoredRunsWithItsFamilyOnceMore(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	for week, c := range []struct {
		attachment string
		local      int
	}{{"the advice", 0}, {"Extraction failed.", 1}, {"the advice", 1}, {"the advice", 0}} {
		args := append([]string{exportOfWeek(t, week, c.attachment)}, keepingLarge...)
		if job := firm.submit(args...); job.Local != c.local || firm.submit(args...).ID != job.ID {
			t.Errorf("in week %d, %d ran here, or the repeat gave another job", week+1, job.Local)
		}
	}
}
