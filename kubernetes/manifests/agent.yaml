controllers: [controller-1.example:7600, controller-2.example:7600, controller-3.example:7600]
ca_file: secret/ca.pem
token_file: secret/token
mode: shadow # then adopt
hardware:
  base_w: 2500 # the most that a node draws beside its accelerators
