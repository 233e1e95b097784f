package testcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/core"
)

// advisedCommand finds the commands in the action of a problem that change the cluster.
var advisedCommand = regexp.MustCompile("`dedupvol (recover declare-lost|recover resume|node remove)([^`]*)`")

// RetryCommand repeats RunCommand until it exits with 0.
func (c *Cluster) RetryCommand(arguments ...string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		_, err := c.RunCommand(arguments...)
		return err
	})
}

// FollowStatus acts as an operator who knows only that the disk of lostNode is gone. It runs the
// commands that `dedupvol status` advises until that lists no problem.
func (c *Cluster) FollowStatus(lostNode core.NodeID) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		var status schema.Status
		if err := c.decodeOutput(&status, "status", "--json"); err != nil || status.Healthy {
			return err
		}
		err := fmt.Errorf("the status lists %+v", status.Problems)
		for _, problem := range status.Problems {
			err = errors.Join(err, c.followAction(problem.Action, lostNode))
		}
		return err
	})
}

// followAction runs the command in action, unless that names a node other than lostNode.
func (c *Cluster) followAction(action string, lostNode core.NodeID) error {
	match := advisedCommand.FindStringSubmatch(action)
	if match == nil {
		return nil
	}
	command, ids := match[1], strings.Fields(match[2])
	if slices.ContainsFunc(ids, func(id string) bool { return id != lostNode.String() }) {
		return nil
	}
	if command == "recover resume" {
		if err := c.checkNothingIsLost(); err != nil {
			return err
		}
	}
	_, err := c.RunCommand(append(strings.Fields(command), ids...)...)
	if err == nil {
		c.t.Logf("the operator ran %s", match[0])
	}
	return err
}

func (c *Cluster) checkNothingIsLost() error {
	var report fsck.Report
	if err := c.decodeOutput(&report, "fsck", "--json"); err != nil {
		return err
	}
	lostCount := report.Problems[string(fsck.LostEntries)].Count + report.Problems[string(fsck.DanglingLinks)].Count
	return Checkf(lostCount == 0, "fsck found %+v", report.Problems)
}

// decodeOutput ignores the exit code of a command that prints JSON.
func (c *Cluster) decodeOutput(value any, arguments ...string) error {
	output, runErr := c.RunCommand(arguments...)
	if err := json.Unmarshal(output, value); err != nil {
		return errors.Join(runErr, err)
	}
	return nil
}
