//go:build integration

package console_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// logIn fills the provider's form.
func (b browser) logIn(name string) {
	b.t.Helper()
	b.until(`document.readyState === "complete" && (c => c && (c.focus(), true))(document.querySelector("#username"))`)
	b.press(name + "\tsecret\r")
}

func (b browser) signOn(name string) {
	b.t.Helper()
	b.activate("Use single sign-on")
	b.logIn(name)
}

func (b browser) text(expression string) string {
	return must.Get(chromedp.Run(b.ctx, chromedp.Evaluate[string](expression)))
}

func TestSigningOnInTheConsole(t *testing.T) {
	var settings string
	var stopProvider func()
	prompts := make(chan string, 100)
	c := apitest.New(t, apitest.Options{SignOn: func(addresses []string) *signon.Provider {
		if settings == "" {
			provider, path := startProvider(t, "https://"+addresses[0]+"/", func(prompt string) { prompts <- prompt })
			settings, stopProvider = path, provider.Close
		}
		return must.Get(signon.Load(settings))
	}})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	b, console := newBrowser(t), "https://"+c.Replicas[0].Address+"/"

	b.do(chromedp.Navigate("https://" + c.Replicas[1].Address + "/#/incident?id=1"))
	b.activate(console)
	b.signOn("di")
	b.sees(`The account di@example.com is in no group that has a role here: the provider sent ["sales"]`)
	b.picture("sign-on-refused")

	b.signOn("bo")
	b.activate("Acknowledge") // The link to the incident has survived.
	b.sees("bo@example.com", "responder", "acknowledged")
	b.until(`location.search === ""`)
	tab, closeSecond := chromedp.NewContext(b.ctx)
	defer closeSecond()
	second := browser{t, tab}
	second.desktop()
	second.do(chromedp.Navigate(console))
	second.signOn("bo")
	second.sees("bo@example.com")
	second.activate("Sign out")
	second.sees("Use single sign-on")
	closeSecond()
	b.sees("Use single sign-on") // The next person at this desk finds no tab signed in.
	if left := c.Head().Sessions; len(left) > 0 {
		t.Errorf("after signing out: %v", left)
	}

	// A true code that comes with another state opens nothing.
	b.activate("Use single sign-on")
	b.sees("Username")
	begun := must.Get(c.Client(principal.Reader).BeginSignIn(t.Context(), strings.Repeat("a", 43)))
	b.do(chromedp.Navigate(begun.URL))
	b.logIn("cy")
	b.sees("This tab did not begin the sign-in")
	b.picture("sign-on-code")
	if opened := c.Head().Sessions; len(opened) > 0 {
		t.Errorf("with a wrong state: %v", opened)
	}

	b.activate("Sign in to the console instead")
	b.signOn("cy")
	b.sees("cy@example.com", "operator")
	// A provider remembers the last person, so it must be told to ask again after a refusal or a sign-out.
	for i, want := range []string{"consent", "consent login", "consent", "consent login", "consent", "consent login"} {
		if got := <-prompts; got != want {
			t.Errorf("visit %d to the provider had the prompt %q, want %q", i, got, want)
		}
	}
	stopProvider()
	b.visit("cluster")
	opened := chromedp.WaitNewTarget(b.ctx, func(tab *target.Info) bool { return strings.Contains(tab.URL, c.Replicas[2].Address) })
	b.activate(c.Replicas[2].Address)
	select {
	case id := <-opened:
		ctx, closeTab := chromedp.NewContext(b.ctx, chromedp.WithTargetID(id))
		defer closeTab()
		b = browser{t, ctx}
	case <-time.After(patience):
		t.Fatal("no tab opened")
	}
	b.sees("cy@example.com", "as aggregator 2 sees it", "bo@example.com acknowledged incident 1")
	must.Do(c.Client(principal.Operator).EndSessions(t.Context(), client.SessionsEnd{Name: "cy@example.com"}))
	b.sees("The session has ended", "Sign in")
}

func TestARealProviderEndsTheSessionOfSomebodyWhoLeftTheGroup(t *testing.T) {
	var settings string
	people := directory{"cy": "admins"}
	c := apitest.New(t, apitest.Options{SignOn: func(addresses []string) *signon.Provider {
		if settings == "" {
			_, settings = startProviderOf(t, people, "https://"+addresses[0]+"/", func(string) {})
		}
		return must.Get(signon.Load(settings))
	}})
	c.Decide(nil, nil)
	stranger, verifier, b := c.Client(principal.Reader), oauth2.GenerateVerifier(), newBrowser(t)
	begun := must.Get(stranger.BeginSignIn(t.Context(), oauth2.S256ChallengeFromVerifier(verifier)))
	b.do(chromedp.Navigate(begun.URL))
	b.logIn("cy")
	b.sees("Finish in your terminal")
	pasted := must.Get(url.ParseQuery(b.text(`document.querySelector("[name=code]").value`)))
	session := must.Get(stranger.SignIn(t.Context(), client.SignIn{Console: begun.Console, Code: pasted.Get("code"), State: pasted.Get("state"), Verifier: verifier}))
	access := must.Get(folder.LoadClient(c.Dir, principal.Reader))
	cy := must.Get(client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: session.Token}))
	defer cy.Close()
	for i, address := range access.Addresses { // Each uses the refresh token that the last one got.
		c.Stall(time.Duration(i+1) * time.Hour)
		must.Get(cy.Pin(address).Me(t.Context()))
	}
	people["cy"] = "noc"
	c.Stall(5 * time.Hour)
	if _, err := cy.Me(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a former operator's session gave the error %v", err)
	}
}

// shell runs the command line as a person who has only cluster.json and ca.pem.
type shell struct {
	t       *testing.T
	cluster *cluster.Cluster
	home    string
}

func (s shell) command(args ...string) *exec.Cmd {
	cmd := s.cluster.Command(args...)
	cmd.Dir, cmd.Env = s.home, []string{"HOME=" + s.home}
	return cmd
}

// says repeats a command until it prints some text, since the cluster may be in an election.
func (s shell) says(text string, args ...string) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if out, _ := s.command(args...).CombinedOutput(); strings.Contains(string(out), text) {
			return
		} else if time.Now().After(deadline) {
			s.t.Fatalf("%q never said %q: %s", args, text, out)
		}
	}
}

// login pastes the code after some text, and returns the file of the session.
func (s shell) login(b browser, name, before string) string {
	s.t.Helper()
	cmd := s.command("login")
	keyboard, screen := must.Get(cmd.StdinPipe()), bufio.NewReader(must.Get(cmd.StderrPipe()))
	must.Do(cmd.Start())
	defer keyboard.Close()
	var link string
	for !strings.HasPrefix(link, "https://") {
		link = strings.TrimSpace(must.Get(screen.ReadString('\n')))
	}
	b.do(chromedp.Navigate(link))
	b.logIn(name)
	b.sees("Finish in your terminal")
	fmt.Fprintln(keyboard, before+b.text(`document.querySelector("[name=code]").value`))
	if rest, _ := io.ReadAll(screen); cmd.Wait() != nil {
		s.t.Fatalf("login failed: %s", rest)
	}
	return must.Get(filepath.Glob(filepath.Join(s.home, ".config/quorvet/*")))[0]
}

func TestOneSignOnOutlivesTheLeaderAndTheProvider(t *testing.T) {
	const ownName = "console.localhost"
	addresses, files := must.Get(cluster.FreeAddresses(3)), t.TempDir()
	console := strings.Replace(addresses[0], "127.0.0.1", ownName, 1)
	provider, settings := startProvider(t, "https://"+console+"/", func(string) {})
	cert, key := filepath.Join(files, "own.pem"), filepath.Join(files, "own.key")
	first, renewed := must.Get(identity.SelfSigned("first", ownName, "localhost")), must.Get(identity.SelfSigned("renewed", ownName))
	must.Do(errors.Join(os.WriteFile(cert, first.Cert, 0o600), os.WriteFile(key, first.Key, 0o600)))
	c := must.Get(cluster.Create(cluster.Config{
		Options: folder.Options{Inventory: topology.SyntheticInventory(48), Collectors: placement.SyntheticCollectors(3), PerLine: 3, Aggregators: addresses},
		Flags: func(int) []string {
			return []string{"--sign-on", settings, "--console-cert", cert, "--console-key", key}
		},
	}))
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	defer cancel()
	must.Do(c.StartAll())
	must.Get(c.Ready(ctx))
	cy, b := shell{t, c, t.TempDir()}, newBrowser(t)
	for _, name := range []string{"cluster.json", identity.CAFile} {
		must.Do(os.WriteFile(filepath.Join(cy.home, name), must.Get(os.ReadFile(filepath.Join(c.Dir, name))), 0o600))
	}

	shows := func(want []byte, name string, protocols ...string) {
		t.Helper()
		config := &tls.Config{ServerName: name, NextProtos: protocols, InsecureSkipVerify: true}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if shown := state.PeerCertificates[0]; !shown.Equal(must.Get(identity.ParseCertificate(want))) {
				return fmt.Errorf("it showed %v", shown.Subject)
			}
			return nil
		}
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addresses[0])
		if err != nil {
			t.Fatalf("%s at %s: %v", protocols, name, err)
		}
		conn.Close()
	}
	clusters := must.Get(os.ReadFile(filepath.Join(folder.AggregatorDir(c.Dir, 0), identity.CertFile)))
	shows(first.Cert, ownName, "h2")
	shows(clusters, "localhost", "h2")
	shows(clusters, ownName, "h2", identity.ClientHint)
	shows(clusters, ownName, "quorvet-report/1")
	must.Do(os.WriteFile(cert, renewed.Cert, 0o600))
	shows(first.Cert, ownName, "http/1.1")
	must.Do(os.WriteFile(key, renewed.Key, 0o600))
	shows(renewed.Cert, ownName, "h2")

	home := folder.AggregatorDir(c.Dir, 0)
	cy.says("needs a DNS name of its own", "aggregator", home, "--listen", "127.0.0.1:0",
		"--console-cert", filepath.Join(home, identity.CertFile), "--console-key", filepath.Join(home, identity.KeyFile))

	cy.says("Nobody is signed in", "admin", "sessions", c.Dir)
	cy.says("quorvet login", "status")
	cy.login(b, "bo", "https://"+console+"/?") // The page's whole address does as well.
	saved := cy.login(b, "cy", "")
	if mode := must.Get(os.Stat(saved)).Mode(); mode != 0o600 {
		t.Errorf("the session's file is %v", mode)
	}
	b.do(chromedp.Navigate("https://" + console + "/#/cluster"))
	b.signOn("bo")
	b.sees("bo@example.com", "3 of 3")

	provider.Close()
	leader := must.Get(c.Ready(ctx))
	c.Aggregator(leader).Kill()
	for i, address := range addresses {
		if i != leader {
			cy.says("bo@example.com", "admin", "sessions", "--aggregators", address)
		}
	}
	for i := range addresses {
		c.Aggregator(i).Kill()
	}
	must.Do(c.StartAll())
	must.Get(c.Ready(ctx)) // That takes the reader's token.
	b.do(chromedp.Reload())
	b.sees("bo@example.com", "3 of 3")
	cy.says("tokens and open sessions still work", "login")

	cy.says(`nobody named "bo@example.com"`, "admin", "sessions", "--end", "bo@example.com") // The first run ends them.
	b.sees("The session has ended")
	cy.says("cy@example.com  ended sessions: bo@example.com", "activity")
	copied := filepath.Join(files, "copied.token")
	must.Do(os.WriteFile(copied, must.Get(os.ReadFile(saved)), 0o600))
	cy.says("Signed out", "logout")
	cy.says("the session has ended", "silences", "--token-file", copied)
}
