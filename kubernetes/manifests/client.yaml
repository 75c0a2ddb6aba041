controllers: [controller-1.example:7600, controller-2.example:7600, controller-3.example:7600]
ca_file: secret/ca.pem
token_file: secret/token
