# Groups that only full owners fit were parked, with half of the cap unused

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** Four owners had large, quick machines, and reached the limit first. Eight families went round the eight small owners, who gave them back. The job was held as parked, and neither time nor `resume` raised its limit.
- **Cause:** The limit went by the room of all owners who fit the usual group. A task's bar was dropped as soon as nobody above it had room, and the task was parked once the rest had failed.
- **Fix:** A group keeps its bar, and is not parked, if enough full owners are above that. Once the job has nothing else to deal, the limit rises to what those groups take if each goes to the large owners who have read least. It does not rise if a known owner has the room, or if not even the highest limit would do. A resume goes as far, by the reachable owners.
- **Rejected:** Believing the bar's usual three owners. Three in league could then claim much memory, give a group back, and have the limit rise for all; with a tenth of the owners that is one group in a thousand. So a rise takes the word of eight, or of every owner with room. Raising the limit at once: the quick owners would spend the room on fresh cards, again and again up to the cap.
- **Cost:** Such a group is first given to up to eight small owners, where it was given to up to sixteen. A new leader does not know the bars, and must learn them again. A group that has used its tries by then is parked until a resume.
- **Tests:** `TestTheLimitRisesForGroupsThatOnlyFullOwnersFit`, `TestNoLimitRisesForLargeGroupsThatCouldNotFinishAnyway` and `TestAFewOwnersWhoClaimThatGroupsAreLargeRaiseNoLimit`.
