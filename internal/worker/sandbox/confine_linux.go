package sandbox

import (
	"os"
	"runtime"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// allowedCalls are those of Go's runtime, of C's if the program links it, and of an image. None takes a path or an
// address, so code that escaped from wazero would have only this process's memory and the files that it has open.
var allowedCalls = []string{
	"read", "pread64", "write", "close", "memfd_create", "ftruncate",
	"mmap", "munmap", "mprotect", "madvise", "brk",
	"clone", "exit", "exit_group", "futex", "rseq", "set_robust_list", "sched_yield", "sched_getaffinity",
	"rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack", "tgkill", "restart_syscall",
	"getpid", "gettid", "getrandom", "clock_gettime", "nanosleep", "clock_nanosleep",
	"epoll_create1", "epoll_ctl", "epoll_pwait", "eventfd2",
}

// confine takes all other system calls from every thread of the process, for good.
func confine() error {
	// The thread that gives up new privileges must be the one that loads the filters.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Each condition has a filter of its own, since after one that fails the library goes on to compare the argument
	// in place of the call's number. Linux obeys the strictest filter.
	for _, policy := range []seccomp.Policy{
		refuse("clone", seccomp.Condition{Operation: seccomp.BitsNotSet, Value: unix.CLONE_THREAD}),
		refuse("tgkill", seccomp.Condition{Operation: seccomp.NotEqual, Value: uint64(os.Getpid())}),
		{DefaultAction: seccomp.ActionErrno, Syscalls: []seccomp.SyscallGroup{
			{Names: allowedCalls, Action: seccomp.ActionAllow},
			// A filter cannot read its flags. Told that there is no such call, C's runtime uses clone.
			{Names: []string{"clone3"}, Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS)},
		}},
	} {
		if err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy}); err != nil {
			return err
		}
	}
	return nil
}

func refuse(call string, when seccomp.Condition) seccomp.Policy {
	return seccomp.Policy{DefaultAction: seccomp.ActionAllow, Syscalls: []seccomp.SyscallGroup{{
		NamesWithCondtions: []seccomp.NameWithConditions{{Name: call, Conditions: seccomp.ArgumentConditions{when}}},
		Action:             seccomp.ActionErrno,
	}}}
}
