// This file is added to etcd's package for integration tests. Their clients reach each member through
// a proxy, and with TORC_NODES set, that proxy leads to a node of a ring instead.
//
// TORC_NODES has a word for each node: its client address, a slash, and its process id.

package integration

import (
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

var (
	ringNodes = strings.Fields(os.Getenv("TORC_NODES"))
	ringMutex sync.Mutex
	// The sockets of the present cluster's members, in the order in which they were first used.
	ringMembers []string
)

// The nodes that stand in for a member. The last member takes all that are left, so that the ring
// loses its majority when the cluster does.
func nodesOf(member string) []string {
	ringMutex.Lock()
	defer ringMutex.Unlock()
	index := 0
	for index < len(ringMembers) && ringMembers[index] != member {
		index++
	}
	if index == len(ringMembers) {
		ringMembers = append(ringMembers, member)
	}
	if index == len(ringMembers)-1 && index < len(ringNodes) {
		return ringNodes[index:]
	}
	return ringNodes[index%len(ringNodes):][:1]
}

func addressOf(node string) string { return strings.Split(node, "/")[0] }

func signalNodes(nodes []string, signal syscall.Signal) {
	for _, node := range nodes {
		pid, _ := strconv.Atoi(strings.Split(node, "/")[1])
		syscall.Kill(pid, signal)
	}
}

func dialMember(member string) (net.Conn, error) {
	if len(ringNodes) == 0 {
		return net.Dial("unix", member)
	}
	return net.Dial("tcp", addressOf(nodesOf(member)[0]))
}

// A member's nodes are paused for as long as the member is stopped.
func signalMember(member string, signal syscall.Signal) {
	if len(ringNodes) > 0 {
		signalNodes(nodesOf(member), signal)
	}
}

func memberStarts(member string) { signalMember(member, syscall.SIGCONT) }
func memberStops(member string)  { signalMember(member, syscall.SIGSTOP) }

// Some tests make one cluster after another, and expect each to be empty.
func clusterStarts() {
	if len(ringNodes) > 0 && ringMembers != nil {
		ringMembers = nil
		signalNodes(ringNodes, syscall.SIGCONT)
		exec.Command("etcdctl", "--endpoints", addressOf(ringNodes[0]), "del", "--prefix", "").Run()
	}
}
