package job

// What a job's parts take in memory, in bytes.
const (
	// groupBytes is a group's task, cards and place in the pool, and the copy of the task that a slow snapshot may need.
	groupBytes = 64
	// spilledBytes is the attempts of a task with more than two.
	spilledBytes = 96
	recordBytes  = 32 << 10
	accountBytes = 4
)

// Bytes estimates the memory that the job takes now.
func (j *Job) Bytes() int64 {
	return int64(j.groupTasks.Len()+j.combineTasks.Len())*groupBytes + int64(j.spills.list.Len())*spilledBytes +
		int64(len(j.answers.chunks))<<chunkBits + int64(len(j.Transcript()))*recordBytes + int64(len(j.accounts))*accountBytes
}
