//go:build integration

package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

var screenshots = flag.String("screenshots", "", "a folder in which to save pictures of the console")

// patience is how long the page may take to show something before a test gives up.
const patience = time.Minute

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE console.localhost"), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopProgram := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopProgram() })
	b := browser{t, ctx}
	b.desktop()
	return b
}

func (b browser) desktop() { b.do(chromedp.EmulateViewport(1280, 860)) }
func (b browser) phone() {
	b.do(chromedp.EmulateViewport(375, 760, chromedp.EmulateMobile, chromedp.EmulateTouch))
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// open follows the link that the demo prints.
func (b browser) open(address, token string) {
	b.t.Helper()
	b.do(chromedp.Navigate("https://" + address + "/#token=" + token))
	b.sees("Sign out")
}

func (b browser) visit(view string) { b.until(fmt.Sprintf("(location.hash = %q, true)", "#/"+view)) }

// press types as a keyboard does: a key's character comes with its keydown, so the page can cancel it.
func (b browser) press(keys string) {
	b.t.Helper()
	for _, char := range keys {
		key := kb.Keys[char]
		for _, event := range []input.DispatchKeyEventParams{
			{Type: input.DispatchKeyEventTypeKeyDown, Key: key.Key, Text: key.Text, WindowsVirtualKeyCode: key.Windows},
			{Type: input.DispatchKeyEventTypeKeyUp, Key: key.Key, WindowsVirtualKeyCode: key.Windows},
		} {
			if _, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, event); err != nil {
				b.t.Fatal(err)
			}
		}
	}
}

// until waits for an expression to be true.
func (b browser) until(expression string) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(25 * time.Millisecond) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if holds {
			return
		}
		if time.Now().After(deadline) {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Fatalf("never true: %s (%v). The page says:\n%s", expression, err, text)
		}
	}
}

func (b browser) sees(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until("document.body.innerText.includes(" + strconv.Quote(text) + ")")
	}
}

func (b browser) misses(text string) {
	b.t.Helper()
	b.until("!document.body.innerText.includes(" + strconv.Quote(text) + ")")
}

// activate puts the focus on the first control with that text, and presses Enter.
func (b browser) activate(text string) {
	b.t.Helper()
	b.activateWhere(fmt.Sprintf("c.textContent.includes(%q)", text))
}

// activateWhere does the same for the first control c of which an expression is true.
func (b browser) activateWhere(expression string) {
	b.t.Helper()
	b.until(`(c => c && (c.focus(), document.activeElement === c))(
		[...document.querySelectorAll("a, button:enabled")].find(c => ` + expression + `))`)
	b.press("\r")
}

func (b browser) fill(name, text string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`(c => c && (c.focus(), true))(document.querySelector("main [name=%s]"))`, name))
	b.press(text)
}

// export activates a control, and returns the file that it saves.
func (b browser) export(control string) string {
	b.t.Helper()
	dir := b.t.TempDir()
	if _, err := chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{
		Behavior: cdpbrowser.SetDownloadBehaviorBehaviorAllow, DownloadPath: dir,
	}); err != nil {
		b.t.Fatal(err)
	}
	b.activate(control)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if saved, _ := filepath.Glob(filepath.Join(dir, "*.csv")); len(saved) == 1 {
			if text, _ := os.ReadFile(saved[0]); len(text) > 0 {
				return string(text)
			}
		}
	}
	b.t.Fatalf("%s saved nothing", control)
	return ""
}

// picture saves what the tab shows, if -screenshots asks for that.
func (b browser) picture(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), image, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
