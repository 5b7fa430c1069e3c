# Ends that Alertmanager drops

## The problem

Alertmanager passes on no end in a route's muted hours, and lists the alert as active all the while. The page then stayed open at the pager.
A watchdog's page, and one that a restore had lost, stayed open under a silence there. And a post that got a 502 or 503 counted as never sent, though it may have rung.

## Muted hours

| option | result |
| --- | --- |
| Read `mutedBy` from the list of groups | Not tried: Debian's 0.25 is too old to have it. |
| Fire and end every page a second time | Not tried: most would ring twice. |
| Read the routes and hours from the config in its status | Chosen. It was run against 0.25. The source of 0.32.1 spells matchers and hours alike. |

An end is held only while all of an alert's routes are muted. With a pager for the day and one for the night, some route always is, and no page would ever end.

## Failed posts

Only a failed connection, or a status under 500, proves that a post did not arrive. Behind a proxy, an acknowledged page can therefore ring once when Alertmanager returns.

## Limits

Two known issues are limits. In each, one world's pager has taken an end and the other's has not, and Alertmanager restarts. The tests record every answer that Quorvet gets, and find them equal.

The third is none. An Alertmanager that is out of reach but gossips would get a silence from its peer, so a fix may exist. It stays a known issue.
