package rtc

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// DropVideo has the kernel drop the video packets of some lots of senders before they are queued, so that they cost
// the reader nothing and cannot crowd audio out of the buffer. A sender's lot follows from its address and the salt.
// With no lots, nothing is dropped. It needs no privilege.
func (s *Socket) DropVideo(types *PayloadTypes, lots int, salt uint32) error {
	if lots == 0 {
		if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); err != nil && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("removing the filter of UDP %s: %w", s.addr, err)
		}
		return nil
	}
	program, err := bpf.Assemble(videoFilter(types.video(false), types.video(true), uint32(lots), salt))
	if err == nil {
		filter := unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))}
		err = unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}
	if err != nil {
		return fmt.Errorf("filtering UDP %s: %w", s.addr, err)
	}
	return nil
}

// videoFilter returns the classic BPF program for DropVideo. The kernel runs it on a datagram from its UDP header on.
// A payload type that is ambiguous counts as video by its size, or one offer could shield all video of that type.
func videoFilter(videoTypes, ambiguous []uint32, lots, salt uint32) []bpf.Instruction {
	const (
		sourcePort, rtpHeader = 0, 8
		// ipHeader is Linux's SKF_NET_OFF. The word 12 bytes in is an IPv4 source address, or part of an IPv6 one.
		ipHeader      = 1<<32 - 0x100000
		sourceAddress = ipHeader + 12
		// versionAndType masks the first two bytes of RTP. Of STUN and DTLS it leaves version 0.
		versionAndType = 0xc07f
		// golden spreads neighbouring addresses evenly over the high bits (Fibonacci hashing).
		golden = 0x9e3779b1
		// maxAudio, in bytes, is 20 ms at 256 kbit/s with its headers.
		maxAudio = 720
	)
	keep, drop := bpf.RetConstant{Val: math.MaxUint32}, bpf.RetConstant{}
	program := []bpf.Instruction{bpf.LoadAbsolute{Off: rtpHeader, Size: 2}, bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: versionAndType}}
	bySize := []bpf.Instruction{bpf.LoadExtension{Num: bpf.ExtLen}, bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: maxAudio, SkipTrue: 1}, keep}
	for i, payloadType := range slices.Concat(videoTypes, ambiguous) {
		skip := len(videoTypes) + len(ambiguous) - i
		if i < len(videoTypes) {
			skip += len(bySize)
		}
		program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: version<<14 | payloadType, SkipTrue: uint8(skip)})
	}
	return append(append(append(program, keep), bySize...),
		bpf.LoadAbsolute{Off: sourcePort, Size: 2},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: sourceAddress, Size: 4},
		bpf.ALUOpX{Op: bpf.ALUOpAdd},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: salt},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: golden},
		bpf.ALUOpConstant{Op: bpf.ALUOpDiv, Val: 1 << 32 / Lots},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: lots, SkipTrue: 1},
		keep,
		drop,
	)
}
