"""The rules on lines that are off (docs/causes.md), and on whole ports and nodes (docs/places.md)."""
from __future__ import annotations

import hashlib
import itertools
import math
from collections import defaultdict
from functools import partial

from check_people import PeopleChecker
from record import Json
from rig import Cluster, alerting

SETTLING = 8  # Windows with a sample, in which a collector must have noticed a repair.
TROUBLE_WINDOWS = 30  # For so long, lines that have alerted or been off may hold back their port's ticket.
STEP_FOUND = 15  # Windows, of which a step takes three. The rest is for sets that lack one honest report.


class AnnexChecker(PeopleChecker):
    def lines_by_place(self) -> dict[str, list[str]]:
        places = defaultdict(list)
        for line in self.committee:
            row = Cluster.row(int(line[1:]))
            places["{region}/{node}".format(**row)].append(line)
            places["{region}/{node}/{port}".format(**row)].append(line)
        return places

    def troubles(self, w: int) -> set[tuple[str, str]]:
        return {(place["name"], place["trouble"]) for place in self.get(w, "/places")["places"]}

    def undisturbed(self, windows: range) -> bool:
        return not self.near(windows[0], 15, len(windows) * self.o["window"] + 3)

    def check_annex_digests(self) -> None:
        previous, whole = None, set(self.whole())
        for w in self.windows:
            if w not in whole or not self.kept_chain(w):
                previous = None
            if w not in whole:
                continue
            record, off, places = self.get(w), self.get(w, "/off")["lines"], self.get(w, "/places")["places"]
            counts = [(answer["off_lines"], answer["place_alerts"]) for answer in (record, self.get(w, "/set"))]
            self.expect(counts == 2 * [(len(off), len(places))], "N1 a record and its set count their annex", counts, w)
            if not off and not places:
                continue
            rows = [f"quorvet-annex/1 {self.setup['cluster']} {record.get('annex_previous')}", f"{w} {len(off)} {len(places)}"]
            rows += [f"{a['level']} {len(a['name'])} {a['name']} {a['e']} {a['trouble']}" for a in places]
            rows += [f"{len(line)} {line}" for line in off]
            digest = hashlib.sha256("".join(row + "\n" for row in rows).encode()).hexdigest()
            self.expect(record.get("annex_digest") == digest, "N1 annex digest", w)
            if previous:
                self.expect(record.get("annex_previous") == previous, "N1 annex chain", w)
            previous = record.get("annex_digest")

    def kept_chain(self, w: int) -> bool:
        """Whether a window follows the one before it, as it does not across a restore."""
        return (w - 1, "") in self.first and self.get(w - 1)["digest"] == self.get(w)["previous"]

    def check_off_lines(self) -> None:
        unwatched = self.unwatched()
        for w in self.whole():
            off = set(self.get(w, "/off")["lines"])
            others = alerting(self.get(w)) | alerting(self.get(w, "/late")) | self.addenda[w] | set(self.get(w, "/blind")["lines"])
            if off:
                self.expect(off.isdisjoint(others), "N2 an off line is neither faulty nor blind", off & others, w)
            for line in off:
                kind, honest = self.committee[line]["kind"], self.committee[line]["honest"]
                unaware = kind == "fed" and self.world.household(kind, line) and not self.told(honest, line, range(w, w + 1))
                self.expect(self.world.off(kind, line, w) or unaware, "N3 only a line without power is off", line, w)
            states = self.states(w)
            for line, c in self.committee.items():
                if self.world.off(c["kind"], line, w) and line not in unwatched[w] and self.told(c["honest"], line, range(w, w + 1)):
                    self.expect(states.get(line) in ("off", "blind"), "N4 a line without power neither alerts nor reads healthy",
                                line, states.get(line), w)
                    if self.undisturbed(range(w, w + 1)):
                        self.expect(line in off, "NOTE an off line is only blind", line, w)

    def check_off_spells(self) -> None:
        """One late report beside the liars makes a line blind, so only a whole spell can be owed."""
        whole = set(self.whole())
        for line, c in self.committee.items():
            for off, spell in itertools.groupby(self.windows, partial(self.world.off, c["kind"], line)):
                windows = list(spell)
                calm = [w for w in windows if off and w in whole and self.undisturbed(range(w, w + 1)) and self.told(c["honest"], line, range(w, w + 1))]
                if len(calm) >= 10 and line[-1] != "9":
                    self.expect(any(line in self.get(w, "/off")["lines"] for w in calm), "N5 a spell without power is listed as off", line, calm[0])

    def check_power_incidents(self) -> None:
        for r, body in self.answers(r"incidents\?line="):
            line = r["path"].split("=")[1].split("&")[0]
            if self.committee[line]["kind"] == "fed" and self.world.household("fed", line):
                self.expect(not body["items"], "N6 a line that only loses power gets no ticket of a fault", line, body["items"][:1])
        for e in self.events["pager"]:
            for incident in self.body(e)["items"] if e["code"] == 200 else []:
                if incident["kind"] in ("power", "degraded"):
                    self.expect(incident["severity"] == "warning", "N7 power cuts and degraded places never page", incident)
        whole = set(self.whole())
        for name, lines in self.lines_by_place().items():
            if name.count("/") == 2 and self.world.in_power_cuts(lines[0]):
                cut = [w for w in whole if self.kept(w) and len(set(lines) & set(self.get(w, "/off")["lines"])) >= 3]
                if len(cut) >= 10:
                    self.expect(self.incidents_over(name, "power"), "N8 a power cut is an incident", name, cut[0])

    def incidents_over(self, name: str, kind: str) -> list[Json]:
        """Those whose place has a port in it, as of the end."""
        port = dict(zip(("region", "node", "port"), name.split("/"), strict=True))
        incidents = next(body["items"] for r, body in self.answers(r"incidents\?limit") if r["final"])
        return [i for i in incidents if i["kind"] == kind and i["place"].items() <= port.items()]

    def may_be(self, trouble: str, line: str, w: int) -> bool:
        """Whether a line lets its place alert."""
        kind, honest = self.committee[line]["kind"], self.committee[line]["honest"]
        lately = range(w - math.ceil(40 / self.o["window"]), w + 1)
        if trouble == "dead":
            return kind == "probed" and any(self.world.down(kind, line, v) for v in lately)
        if kind == "probed":
            return self.world.loss or any(self.world.down(kind, line, v) for v in range(w - math.ceil(150 / self.o["window"]), w + 1))
        fall = self.world.port_fall(kind, line)
        repaired = w >= fall.stop + SETTLING and self.told(honest, line, range(w - SETTLING, w + 1)) and not self.relay_failed(line, w, SETTLING)
        return bool(fall) and w >= fall.start and not repaired

    def check_places(self) -> None:
        places = self.lines_by_place()
        for w in self.whole():
            for name, trouble in self.troubles(w):
                lines = [line for line in places.get(name, []) if line[-1] != "9" or trouble != "dead"]  # A 9 may be retired.
                enough = all if trouble == "dead" else any
                self.expect(lines and enough(self.may_be(trouble, line, w) for line in lines), f"P1 only a place that is {trouble} alerts so", name, w)

    def check_port_falls(self) -> None:
        whole = set(self.whole())
        for name, lines in self.lines_by_place().items():
            c, fall = self.committee[lines[0]], self.world.port_fall(self.committee[lines[0]]["kind"], lines[0])
            onset, steady = range(fall.start - 25, fall.start + STEP_FOUND), [line for line in lines if line[-1] != "9"]
            if name.count("/") != 2 or not fall or not whole.issuperset(onset) or not all(self.told(c["honest"], line, onset) for line in steady):
                continue
            if any(set(f["nodes"]) & {*c["honest"], *c["relays"]} for f in self.near(fall.start, 45, STEP_FOUND * self.o["window"])):
                continue  # A collector that is down as the light falls never finds it, which is a known issue.
            calm = [w for w in fall[STEP_FOUND // 2:] if w in whole and self.get(w)["status"] == "published" and not self.near(w, 3, 3)]
            shown = [w for w in calm if (name, "degraded") in self.troubles(w)]
            if len(calm) >= 10:
                self.expect(shown, "P2 a port whose light falls alerts", name, fall.start)
            for w in calm if shown else []:
                self.expect(w in shown, "NOTE a degraded port misses a window", name, w)

    def check_port_tickets(self) -> None:
        alerted, unwatched = defaultdict(list), self.unwatched()
        for w in filter(self.kept, self.whole()):
            for name, trouble in self.troubles(w):
                alerted[name, trouble].append(w)
        for name, lines in self.lines_by_place().items():
            windows = alerted[name, "degraded"]
            if name.count("/") == 2 and len(windows) >= 10 and self.committee[lines[0]]["kind"] == "fed":
                troubled = {line for w in self.whole() if windows[0] - TROUBLE_WINDOWS <= w <= windows[-1] for line, state in self.states(w).items() if state != "blind"}
                watched = set(lines) - unwatched[windows[0]]
                if 2 * len(troubled & watched) < len(watched):  # Otherwise its lines' own incident may have it.
                    self.expect(self.incidents_over(name, "degraded"), "P3 a degraded port gets a ticket", name, windows[0])

    def check_annex(self) -> None:
        if self.o["earlier"]:
            return
        self.check_annex_digests()
        self.check_off_lines()
        self.check_off_spells()
        self.check_power_incidents()
        self.check_places()
        self.check_port_falls()
        self.check_port_tickets()
