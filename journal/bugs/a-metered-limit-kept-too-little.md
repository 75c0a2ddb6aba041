# A metered limit kept too little for its other load

Independent testers (models) took a limit of 18 kW to over 20 kW in two ways, and one of 15 kW to 19.2 kW in a third, on mock and simulated cards. The manual admitted a fourth.

| trigger | cause | fix |
|---|---|---|
| Jobs start on nodes that have been idle. | The meter was compared with a sum that has each node's whole `base_w`, so unused bases looked like a fall of the other load. | Watts are freed only against a sum that leaves out the bases of idle nodes, and what nodes' meters show unused. |
| The other load comes back up to its stated figure. | Its watts had been given away, and a meter shows a rise only after it has happened. | Nothing under the stated figure is freed unless the wiring has `other_least`. |
| A wiring changes any `other` while the meter is dead. | A finding was void under any other stated sum. | One that keeps more is carried over. A wiring that leaves its limit out is refused. |
| A backup is restored while the meter is dead. | The restore dropped every finding. | It keeps those too, and one whose limit the wiring lacks stops `splay cap confirm`. |

One gauge against the lower sum would have been simpler. But it counts what idle bases really draw as other load, on top of the floors that already cover them, and could keep a job off an idle site. So a second gauge, against the higher sum, alone may keep more than is stated.

No design can both free a load's watts and hold the limit when that load returns faster than the meter reads. With `other_least`, the operator accepts that for the watts above it.

**Cost.** A site that has a meter and no `other_least` loses the watts that the meter freed until it states one. `TestALateMeterFreesTheOtherLoadsWattsAndLocksNoJobs` now states it.

**Tests.** `TestAMeterFreesOnlyWhatIsSureToBeFree` and `TestALoadThatAMeterHasShownOutlastsAWiringAndARestore`.
