package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// patiently holds the flag of the verbs that wait for the ledger's members.
type patiently struct {
	Wait time.Duration `default:"2m" help:"How long to wait for the change to complete (${default})."`
}

func printMembers(w io.Writer, list api.MemberList) {
	fmt.Fprintln(w, "MEMBER\tADDRESS\tSTATE")
	for _, m := range list.Members {
		switch m.Addr {
		case list.Joining:
			m.State += ", joining"
		case list.Leaving:
			m.State += ", leaving"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", cmp.Or(m.Name, "-"), m.Addr, m.State)
	}
	if len(list.Members) < 3 {
		fmt.Fprintln(w, "\nWith fewer than three members, the loss of one stops the cell. Add more with 'kiteline node add'.")
	}
}

// await returns the members once no change is pending, and no new member is still catching up.
func (p patiently) await(ctx context.Context, cell *api.Client) (api.MemberList, error) {
	for deadline := time.Now().Add(p.Wait); ; {
		list, err := cell.Members(ctx)
		learns := func(m api.Member) bool { return m.State == string(member.Learner) }
		if err != nil || list.Joining == "" && list.Leaving == "" && !slices.ContainsFunc(list.Members, learns) {
			return list, err
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, 100*time.Millisecond) {
			return list, errors.New("the change is not complete, and the cell goes on with it; " +
				"see 'kiteline node members', and the log of the node that is joining")
		}
	}
}

type memberChange struct {
	operator
	patiently
}

func (c *memberChange) run(ctx context.Context, change api.MemberChange) error {
	return operate(&c.operator, func(cell *api.Client) (api.MemberList, error) {
		if list, err := cell.ChangeMembers(ctx, change); err != nil {
			return list, err
		}
		return c.await(ctx, cell)
	}, printMembers)
}

type nodeMembersCmd struct{ operator }

func (c *nodeMembersCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (api.MemberList, error) { return cell.Members(ctx) }, printMembers)
}

type nodeAddCmd struct {
	memberChange
	Node string `arg:"" help:"A control node that is running."`
}

func (c *nodeAddCmd) Run(ctx context.Context) error { return c.run(ctx, api.MemberChange{Add: c.Node}) }

type nodeReplaceCmd struct {
	memberChange
	Old string `arg:"" help:"The member's name, or its HOST:PORT. It may be up or down."`
	New string `arg:"" help:"A control node that is running."`
}

func (c *nodeReplaceCmd) Run(ctx context.Context) error {
	return c.run(ctx, api.MemberChange{Add: c.New, Remove: c.Old})
}

type nodeDemoteCmd struct {
	memberChange
	Node string `arg:"" help:"The member's name, or its HOST:PORT."`
}

func (c *nodeDemoteCmd) Run(ctx context.Context) error {
	return c.run(ctx, api.MemberChange{Remove: c.Node})
}

type nodeRemoveCmd struct {
	memberChange
	Node string `arg:"" help:"A node of any role that is down."`
}

func (c *nodeRemoveCmd) Run(ctx context.Context) error {
	var left api.MemberList
	return operate(&c.operator, func(cell *api.Client) (api.Removal, error) {
		expected := c.expect(ctx, cell)
		removal, err := cell.RemoveNode(ctx, c.Node)
		if err == nil && !removal.Removed && !c.expect(ctx, cell).Removed {
			removal = expected
		}
		if removal.WasMember {
			left, err = c.await(ctx, cell.In(removal.Cell))
		}
		return removal, err
	}, func(w io.Writer, removal api.Removal) {
		if removal.Removed {
			fmt.Fprintf(w, "%s is removed from the cell.\n", c.Node)
		} else {
			fmt.Fprintf(w, "The cell has no node %s.\n", c.Node)
		}
		if removal.WasMember {
			printMembers(w, left)
		}
	})
}

// expect returns what the removal will do. A removal takes so long that the client asks a second
// control node, which finds no such node if the first has just removed it.
func (c *nodeRemoveCmd) expect(ctx context.Context, cell *api.Client) api.Removal {
	nodes, _ := cell.Nodes(ctx) // The removal reports a cell that does not answer.
	i := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == c.Node })
	if i < 0 {
		return api.Removal{}
	}
	list, _ := cell.In(nodes[i].Cell).Members(ctx)
	wasMember := slices.ContainsFunc(list.Members, func(m api.Member) bool { return m.Name == c.Node })
	return api.Removal{Removed: true, WasMember: wasMember, Cell: nodes[i].Cell}
}

type nodeForceQuorumCmd struct {
	patiently
	Join       []string `required:"" placeholder:"HOST:PORT" help:"The control nodes, as in their --join. One that is running is enough."`
	SecretFile string   `required:"" type:"path" help:"The file with the cell's secret."`
	// Yes lets a script force a quorum. There is no gain to measure. It is off because that may lose the last writes. Turn it on only
	// after a person has read the risks. See journal/changing-the-members.md.
	Yes bool `env:"-" help:"Accept the risks without being asked."`
}

func (c *nodeForceQuorumCmd) Run(ctx context.Context) error {
	secret, err := mesh.ReadSecret(c.SecretFile)
	if err != nil {
		return err
	}
	identity, err := mesh.NewIdentity(secret, "operator")
	if err != nil {
		return err
	}
	plan, err := member.PlanForcedQuorum(ctx, c.Join, identity.TLS())
	if err != nil {
		return err
	}
	printRisks(os.Stdout, plan)
	if !c.Yes && !confirmed(ctx) {
		return errors.New("nothing was changed; answer yes, or give --yes")
	}
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	if err := plan.Apply(ctx); err != nil {
		return err
	}
	fmt.Println("The ledger serves again. Bring it back to three members with 'kiteline node add', " +
		"and clear out the lost ones with 'kiteline node remove'.")
	return nil
}

func printRisks(w io.Writer, plan *member.ForcedQuorum) {
	for _, addr := range slices.Sorted(maps.Keys(plan.Disks)) {
		fmt.Fprintf(w, "%s: %s\n", addr, plan.Disks[addr])
	}
	fmt.Fprintf(w, "\nThis restarts the ledger from the freshest log of %s, and makes them its only members.\n\nThe risks:\n",
		strings.Join(plan.Kept, ", "))
	if plan.Lossless {
		fmt.Fprintln(w, "- Acknowledged writes, such as kicks and announced segments, "+
			"are lost if one of these disks was restored or rolled back. Otherwise none is.")
	} else {
		fmt.Fprintln(w, "- Too few logs are left to be sure of every acknowledged write. Recent kicks and announced segments may be lost.")
	}
	fmt.Fprintln(w, "  The stores notice such a loss and refuse the ledger. The cell then needs 'kiteline recover'.")
	if len(plan.Dropped) > 0 {
		fmt.Fprintf(w, "- If %s still run behind a network fault, the cell can split in two, "+
			"and what one half does is lost. Make sure that they are off.\n",
			strings.Join(plan.Dropped, ", "))
	}
}

func confirmed(ctx context.Context) bool {
	fmt.Print("\nType yes to go on: ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // No input is no.
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return line == "yes"
	case <-ctx.Done():
		return false
	}
}
