# A gateway's "busy" was taken for the store's answer

**Found by** an independent tester (a model), on real processes. A gateway stalled with an order in its queue, and refused other requests with Modbus exception 6 or 11. A cut to 50 kW was called in force, and the order then lifted the feed to 70 kW for 1.5 s. The status meanwhile said that the unit had no SunSpec marker.

**The cause.** Any exception counted as the plant's answer, which ends the doubt about an earlier order, and as "no such register" in the walk along the models.

**The fix.** Only codes 1 to 4 are the plant's refusal. Any other is a failed exchange.

**The cost.** A cut waits beside a gateway whose plant is off, as it does beside a silent one. A wrong `unit_id` behind a gateway now shows as that gateway's exception.

**Test.** `TestABusyGatewaysExceptionIsNotThePlantsAnswer`.
