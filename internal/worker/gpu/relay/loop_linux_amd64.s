#include "go_asm.h"
#include "textflag.h"

#define SYS_read 0
#define SYS_write 1
#define SYS_mmap 9
#define SYS_prctl 157
#define SYS_exit_group 231

// loop is the whole code of the child. It never runs in this program, which only copies its bytes: so it refers to no
// symbol, and follows C's convention for calls. The loader starts it with a stack that 16 divides.
// Descriptor 3 is the shared memory, and 4 the socket to the parent.
TEXT loop<>(SB), NOSPLIT|NOFRAME, $0
	// It takes the name of its first argument. Under that of its descriptor, the worker would yield to it as to a stranger.
	MOVL $15, DI // PR_SET_NAME
	MOVQ SP, R13
	MOVQ 8(R13), SI
	MOVL $SYS_prctl, AX
	SYSCALL

	MOVL $0, DI
	MOVL $(const_origin+const_sizeAt), SI
	MOVQ (SI), SI
	MOVL $3, DX // PROT_READ | PROT_WRITE
	MOVL $1, R10 // MAP_SHARED
	MOVL $3, R8
	MOVL $0, R9
	MOVL $SYS_mmap, AX
	SYSCALL
	MOVQ AX, BX
	MOVQ BX, const_baseAt(BX)

	// R13 is the stack: five arguments, and a byte for the socket.
	SUBQ $48, R13
	MOVQ R13, SP
	MOVB $0, 40(R13)

answer:
	MOVQ R12, const_stoppedAt(BX)
	MOVL $4, DI
	LEAQ 40(R13), SI
	MOVL $1, DX
	MOVL $SYS_write, AX
	SYSCALL

wait:
	MOVL $SYS_read, AX
	SYSCALL
	CMPQ AX, $-4 // EINTR
	JEQ  wait
	CMPQ AX, $1
	JNE  exit
	LEAQ const_callsAt(BX), R12

call:
	MOVQ   (R12), R11
	TESTQ  R11, R11
	JEQ    answer
	MOVQ   8(R12), DI
	MOVQ   16(R12), SI
	MOVQ   24(R12), DX
	MOVQ   32(R12), CX
	MOVQ   40(R12), R8
	MOVQ   48(R12), R9
	MOVUPS 56(R12), X0
	MOVUPS X0, (R13)
	MOVUPS 72(R12), X0
	MOVUPS X0, 16(R13)
	MOVQ   88(R12), AX
	MOVQ   AX, 32(R13)
	MOVQ   (R11), R11
	CALL   R11
	MOVL   AX, const_statusAt(BX)
	TESTL  AX, AX
	JNE    answer
	ADDQ   $const_callBytes, R12
	JMP    call

exit:
	MOVL $0, DI
	MOVL $SYS_exit_group, AX
	SYSCALL

// func loopCode() *[loopBytes]byte
TEXT ·loopCode(SB), NOSPLIT, $0-8
	LEAQ loop<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
