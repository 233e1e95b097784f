package node

import (
	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// startBalancer returns the task that balances each shard.
func (n *Node) startBalancer() multiraft.Task {
	balancer := balance.New(balance.Config{
		Thresholds: n.config.Balance, Endpoint: n.Endpoint, Mirror: n.Mirror, Control: n.Control,
		MeasureCPUTime: n.config.MeasureCPUTime, Logger: n.config.Logger,
	})
	n.startLoop(balancer.Run)
	return balancer.RunTask
}
