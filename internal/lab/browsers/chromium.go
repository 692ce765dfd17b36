package browsers

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/chromedp/chromedp"
)

// A person is one speaker: a headless Chromium behind a gateway.
type person struct {
	gateway *gateway
	tab     context.Context
	close   func()
	record  pageRecord
}

// A pageRecord is what page.js has noted. Its times are milliseconds since 1970, and its maps are by speaker. The
// page's own entry holds what it captured, and the others what it played.
type pageRecord struct {
	Audio map[int]recording
	Video map[int][]frame
	Stats []statsSample
	Moves int // between relays
}

// A statsSample is one of getStats' objects at one time.
type statsSample struct {
	At         float64
	Type, Kind string
	From       int                // the speaker, for "inbound-rtp"
	Now, Grown map[string]float64 // the numeric fields, and their growth since the last sample
}

// openChromium starts a browser whose microphone and camera play two files. It finds `chromium` on the PATH.
func openChromium(ctx context.Context, g *gateway, audio, video string) (*person, error) {
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.Flag("disable-gpu", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.Flag("allow-loopback-in-peer-connection", true),
		chromedp.Flag("use-fake-ui-for-media-stream", true),
		chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("use-file-for-fake-audio-capture", audio),
		chromedp.Flag("use-file-for-fake-video-capture", video),
		chromedp.Flag("disable-audio-output", true), // plays to a timer, whether or not the machine has a sound card
		chromedp.WindowSize(700, 500),
	)...)
	tab, closeTab := chromedp.NewContext(ctx)
	p := &person{gateway: g, tab: tab, close: func() { closeTab(); closeBrowser() }}
	if err := chromedp.Do(tab, chromedp.Navigate(g.url)); err != nil {
		p.close()
		return nil, fmt.Errorf("starting Chromium (is `chromium` on the PATH?): %w", err)
	}
	return p, nil
}

// join returns when the speaker has a seat, and is connected to a relay.
func (p *person) join(token string, index int, c Case) error {
	_, err := p.call("join", map[string]any{
		"token": token, "index": index, "listens": index < c.Listeners, "stampBits": stampBits, "sampleRate": sampleRate,
		"camera": map[string]int{"width": c.Camera.Width, "height": c.Camera.Height, "frameRate": c.Camera.FPS},
	})
	return err
}

// collect fetches the page's record, and keeps a copy in a file.
func (p *person) collect(path string) error {
	text, err := p.call("collect", nil)
	if err != nil {
		return err
	}
	if err := json.Unmarshal([]byte(text), &p.record); err != nil {
		return fmt.Errorf("reading the page's record: %w", err)
	}
	return os.WriteFile(path, []byte(text), 0o644)
}

// call runs one of page.js's functions, and returns its result as JSON.
func (p *person) call(function string, argument any) (string, error) {
	text, err := json.Marshal(argument)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(p.tab, time.Minute)
	defer cancel()
	script := fmt.Sprintf(`import("/page.js").then((page) => page.%s(%s)).then((result) => JSON.stringify(result ?? null))`, function, text)
	result, err := chromedp.Run(ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
	if err != nil {
		return "", fmt.Errorf("the page could not %s: %w", function, err)
	}
	return result, nil
}
