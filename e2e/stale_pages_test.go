package e2e

import (
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

//e2e:shared 2
func TestNoPageShowsAnOldStateAsThePresentOne(t *testing.T) {
	c, id, viewer := startViewing(t)
	status := openBrowser(t, c.API[0]+"/status#token="+c.AdminToken)
	const well = `document.querySelector("#nodes .up") && rooms.innerText.includes(%q) && !document.querySelector("#status").innerText`
	status.until(well, id)
	status.screenshot("status-well")

	signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Mixer)...)
	viewer.until(`badge.innerText === "WAITING FOR THE FEED" && parseFloat(behind.innerText) > 6`)
	viewer.screenshot("watch-waiting")
	signalNodes(syscall.SIGCONT, c.ofRole(ledger.Mixer)...)
	viewer.until(`badge.innerText === "LIVE"`)

	signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Control)[1:]...)
	status.until(`!document.querySelector(".up") && !rooms.innerText.includes(%q) && summary.innerText.includes("unknown")`, id)
	status.until(`document.querySelector("#status").innerText.includes("1 of 3 control nodes")`)
	status.screenshot("status-unknown")
	signalNodes(syscall.SIGCONT, c.ofRole(ledger.Control)[1:]...)
	status.until(well, id)
}
