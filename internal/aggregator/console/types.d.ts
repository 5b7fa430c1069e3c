// The API's answers, as far as the console reads them. See ../api/openapi.yaml.

interface Page<T> { items: T[]; next?: string }
interface Me { name: string; role: "reader" | "responder" | "operator"; expires?: string }
interface Stamp { by: string; at: string }
interface Place { region?: string; node?: string; port?: string; line?: string }
interface Alert { line: string; e: number }
interface PlaceAlert { name: string; region: string; node: string; port: string; trouble: "dead" | "degraded"; e: number }
interface WindowLine { line: string; state: "alert" | "late" | "undecided" | "blind" | "off"; e?: number }
interface LateCounts { undecided_lines: number; late_alerts: number; late_final: boolean; late_complete: boolean }

interface Summary {
  window: number; start: string; end: string; status: "published" | "deferred"; epoch: number;
  alert_count: number; blind_lines: number; off_lines?: number; place_alerts?: number; degraded_lines: number; latency_ms: number; digest: string;
  late_alerts?: number;
}

interface Reason { metric?: string; value?: number; expected?: number; why?: string }

interface Incident extends Reason {
  id: number; title: string; kind: string; state: string; severity: string; place: Place;
  shared?: { label: string; value: string; lines_percent: number; neighbours_percent: number };
  where?: string; total_lines?: number; level: string;
  lines: number; blind_lines: number; peak_lines: number; window: number; opened: string; ended?: string;
  retired_lines?: number; flapping: boolean; flaps: number; merged_into?: number; acknowledged?: Stamp; silenced_by?: number;
}

interface IncidentLine { line: string; affected: boolean; retired?: boolean; place: Place }
interface IncidentPlace { place: Place; lines: number; ever_lines: number; total_lines: number; window?: number; onset?: string }
interface Area { place: Place; total_lines: number; faulty_lines: number; blind_lines: number; off_lines: number; silenced_lines: number }
interface Glance extends Page<Area> { whole: Area; window: number; end: string }
interface ReportRow { place: Place; healthy_seconds: number; faulty_seconds: number; unmeasured_seconds: number; silenced_seconds: number; off_seconds: number }
interface ReportTop { from: string; to: string; by: keyof Place; items: ReportRow[]; rows: number; whole: ReportRow }
interface IncidentEvent { seq: number; type: string; at: string; incident?: number; silence?: number; by?: string; text: string }
interface Silence { id: number; state: string; place: Place; from: string; until: string; reason: string; created: Stamp; lifted?: Stamp;
  label?: string; listed_lines?: number; every?: string; up_to_seconds?: number }
interface Spell { state: "alert" | "blind" | "off" | "unwatched" | "unknown"; late?: boolean; undecided?: boolean; from_window: number; through_window: number; start: string; end: string; peak_e?: number }
interface LineHistory extends Page<Spell> { place: Place; retired: boolean; from_window: number; through_window: number }
interface InventoryLine extends Place { line: string; address?: string; address_taken_by?: string; labels?: Record<string, string>; exact?: boolean; retired?: boolean }
interface Move { window: number; at: string; from: Place; to: Place }
interface Between { min: number; max: number }
interface GraphPoint { start: string; seconds: number; collectors: number; value: Between; healthy_from?: Between; healthy_to?: Between }
interface GraphSeries { metric: string; points: GraphPoint[] }
interface Graph { line: string; place?: Place; from: string; to: string; seats: number; answered: number; series: GraphSeries[]; more?: boolean; spells: Spell[] }
interface Testimony { collector?: string; verdict: string; p?: number }
interface Evidence extends Reason { line: string; window: number; reason_window?: number; testimonies: Testimony[] }
interface Quarantined extends Stamp { collector: string; reason?: string }

interface Collector {
  name: string; region?: string; states: string[]; last_report?: string; lag_ms: number; lines: number; blind_lines: number;
  certificate_expires?: string; version: string; why_blind?: { lines: number; why: string }[]; config?: string; config_error?: string;
}

interface Fleet extends Page<Collector> {
  at: string; total: number; states: Record<string, number>; versions: Record<string, number>;
  unasked: { index: number; address: string; merger?: boolean }[];
}

interface Suspect {
  collector: string; committee: number; behaviour: string; stance: string; score: number; windows: number;
  committee_suspects: number; committee_seats: number; near_half: boolean; quarantined: boolean;
}

interface Aggregator {
  index: number; address: string; voter: boolean; reachable: boolean; serving: boolean; phase: string;
  waiting_for?: number[]; last_window: number; links: number; clock_offset_ms: number;
  merger?: boolean; site?: string; safe_to_stop: boolean; unsafe_because?: string;
}

interface Status {
  cluster: string; self: number; leader: number; time: string; window_ms: number; lag_ms: number; last_window: number;
  epoch: number; lines: number; committees: number; per_line: number; collectors: number; collectors_heard: number;
  quarantined: number; capture_probability: number; compromised: number; aggregators: Aggregator[]; warnings?: string[];
}

// The console's own.

type Child = Node | string | false | undefined | Child[];
type Attributes = Record<string, string | number | boolean | undefined | ((event: any) => unknown)>;
type Query = Record<string, string | number | boolean | undefined>;

/** Context is what every view is given. */
interface Context {
  me: Me;
  /** The query part of the address. */
  params: URLSearchParams;
  /** Reads the view's data again, at once. */
  refresh(): void;
}

/** A View builds its controls once. Its refresh is called every few seconds, and redraws only the data. */
interface View {
  title: string;
  element: HTMLElement;
  refresh(status: Status): Promise<unknown>;
}
