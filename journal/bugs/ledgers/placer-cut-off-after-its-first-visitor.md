# A placer that was cut off after its first visitor counted as whole

- **Found by** the project's own records: see [reachable-placers.md](../../reachable-placers.md).
- **Showed:** With a proxy before the only placer killed, `cluster status --config` still exited with 0 after 150 s.
- **Cause:** One visit counted for as long as the placer ran. Any request was a visit, a load balancer's check too.
- **Fix:** A visit lapses two minutes after the last machine or call. The status then dials the public addresses, as for a placer that has just started.
- **Test:** `TestAVisitLapsesOnceNoMachineOrCallerIsLeft`. It replaces a test that gave the status a placer which claimed to be visited, as a cut-off one no longer does. With real processes, the cut was named, and a placer whose workers were all killed stayed whole.
  `TestAPlacerThatIsCutOffAfterAVisitIsNamed` follows a cut from the placers to the status's problems, in the simulator. Its first guess of four minutes was too short: where packets are only dropped, a machine's connection lasts three, so it takes five.
- **Cost:** Seen from inside a gateway that only outsiders can pass, a placer with no machine or customer at all is now a problem. From there it looks just like one that is cut off, and to miss an outage is worse. The status of an idle cluster can wait 5 s for a silent address.
