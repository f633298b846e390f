package fleet

import (
	"slices"
	"sync"

	"capline/internal/worker/saved"
)

// A Disk stands for a machine's folder of saved work, and outlasts its agents. It implements saved.Store.
type Disk struct {
	mu    sync.Mutex
	files []savedFile
}

type savedFile struct {
	task   saved.Task
	number int
	entry  []byte
}

// Tasks lists those that have entries.
func (d *Disk) Tasks() (tasks []saved.Task, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		if !slices.Contains(tasks, f.task) {
			tasks = append(tasks, f.task)
		}
	}
	return tasks, nil
}

// Read returns a task's entries.
func (d *Disk) Read(task saved.Task) (entries [][]byte, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		if f.task == task {
			entries = append(entries, slices.Clone(f.entry))
		}
	}
	return entries, nil
}

// Write replaces an entry.
func (d *Disk) Write(task saved.Task, number int, entry []byte, _ bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files = slices.DeleteFunc(d.files, func(f savedFile) bool { return f.task == task && f.number == number })
	d.files = append(d.files, savedFile{task, number, entry})
	return nil
}

// Delete deletes a task's entries.
func (d *Disk) Delete(task saved.Task) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files = slices.DeleteFunc(d.files, func(f savedFile) bool { return f.task == task })
	return nil
}

func (d *Disk) empty() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files = nil
}
