package table

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// parseCodeTable reads entries of the form "word,word:CODE,CODE".
func parseCodeTable(text string) map[string][]string {
	codesByWord := map[string][]string{}
	for entry := range strings.FieldsSeq(text) {
		words, codes, _ := strings.Cut(entry, ":")
		for word := range strings.SplitSeq(words, ",") {
			codesByWord[word] = strings.Split(codes, ",")
		}
	}
	return codesByWord
}

// Parts of ambiguousLegalForm.
const (
	ambiguousLegalWord = `\b(?:L(?i:imited)|C(?i:o|orp|orporation)|I(?i:nc|ncorporated)|H(?i:oldings)|A(?i:g|b)|S(?i:a)|N(?i:v))\.?`
	dateWord           = `(?:q|fy)?\d+(?:[-/.]\d+)*(?:st|nd|rd|th)?|` +
		`(?:jan|january|feb|february|mar|march|apr|april|may|june?|july?|aug|august|sept?|september|oct|october|nov|november|dec|december)(?:-\d+)?`
	// phraseEnd excludes the comma of a number, but not one before a date.
	phraseEnd = `(?:\s*$| *[;:|()"\t]| *,(?:\D|$|\d{4}\b|\d+[-/. ](?:\d+|\pL{3,9})[-/. ]\d)| +[-–—] )`
)

var (
	// codesByName lists the currencies that each name can mean. A plural in "s" needs no entry.
	codesByName = parseCodeTable(`
		dollar:USD,CAD,AUD,NZD,SGD,HKD,TWD,BBD,BMD,BND,BSD,BZD,FJD,GYD,JMD,KYD,LRD,NAD,SBD,SRD,TTD,XCD euro:EUR sterling:GBP
		franc,franken:CHF,XAF,XOF,XPF,BIF,CDF,DJF,GNF,KMF,RWF pound:GBP,EGP,FKP,GIP,LBP,SDG,SHP,SSP,SYP peso:ARS,CLP,COP,CUP,DOP,MXN,PHP,UYU
		rupee:INR,LKR,MUR,NPR,PKR,SCR yen:JPY yuan,renminbi,rmb:CNY krona,króna,kronor,krónur:SEK,ISK krone,kroner:DKK,NOK zloty,złoty,zlotych,złotych,zł:PLN
		forint:HUF lira,lire:TRY ruble,rouble:RUB,BYN dirham:AED,MAD dinar:BHD,DZD,IQD,JOD,KWD,LYD,RSD,TND shekel,sheqel:ILS koruna,korun,koruny,kč:CZK
		shilling:KES,SOS,TZS,UGX rial,riyal:SAR,QAR,OMR,IRR,YER kwacha:MWK,ZMW manat:AZN,TMT ariary:MGA baht:THB balboa:PAB birr:ETB boliviano:BOB
		cedi:GHS dalasi:GMD denar:MKD escudo:CVE florin:AWG gourde:HTG guilder:ANG,XCG hryvnia,hryvnya:UAH kwanza:AOA kyat:MMK lempira:HNL
		lilangeni,emalangeni:SZL metical,meticais:MZN naira:NGN nakfa:ERN ngultrum:BTN ouguiya:MRU pataca:MOP quetzal,quetzales:GTQ reais:BRL riel:KHR
		ringgit:MYR rufiyaa:MVR rupiah:IDR somoni:TJS tenge:KZT tugrik,tögrög:MNT vatu:VUV paanga:TOP bitcoin:BTC`)
	// codesByAmbiguousName is codesByName for the names that are also common words, or those of persons or places.
	codesByAmbiguousName = parseCodeTable(`
		afghani:AFN bolivar,bolívar,bolivares,bolívares:VES colon,colón,colones:CRC cordoba,córdoba:NIO dobra:STN dong:VND dram:AMD guarani,guaraní:PYG
		kina:PGK kip:LAK lari:GEL lek:ALL leone:SLE leu,lei:RON,MDL lev,leva:BGN loti,maloti:LSL marka:BAM pula:BWP rand:ZAR real:BRL sol,soles:PEN
		som,soum:KGS,UZS taka:BDT tala:WST won:KRW,KPW kr:SEK,ISK,DKK,NOK rs:INR,LKR,MUR,NPR,PKR,SCR fr,sfr:CHF rp:IDR rm:MYR ksh:KES`)
	// codesByCountry has the word before a name that says which of its currencies is meant.
	codesByCountry = parseCodeTable(`
		us,u.s,american,states:USD canadian:CAD australian:AUD zealand,nz:NZD singapore:SGD kong,hk:HKD taiwan,taiwanese:TWD jamaican:JMD namibian:NAD
		barbados,barbadian:BBD bahamian:BSD belize:BZD bermudian:BMD brunei:BND fiji,fijian:FJD guyanese:GYD liberian:LRD tobago:TTD caribbean:XCD,XCG
		swiss,schweizer:CHF cfa:XAF,XOF cfp:XPF rwandan:RWF congolese:CDF guinean:GNF,PGK british:GBP egyptian:EGP lebanese:LBP sudanese:SDG,SSP syrian:SYP
		mexican:MXN argentine,argentinian:ARS chilean:CLP colombian:COP cuban:CUP dominican:DOP philippine:PHP uruguayan:UYU
		indian:INR pakistani:PKR lankan:LKR nepalese:NPR mauritian:MUR danish:DKK norwegian:NOK swedish:SEK icelandic:ISK russian:RUB belarusian:BYN
		uae,emirati:AED moroccan:MAD bahraini:BHD algerian:DZD iraqi:IQD jordanian:JOD kuwaiti:KWD libyan:LYD serbian:RSD tunisian:TND
		kenyan:KES tanzanian:TZS ugandan:UGX somali:SOS saudi:SAR qatari:QAR omani:OMR iranian:IRR yemeni:YER malawian:MWK zambian:ZMW
		azerbaijani:AZN turkmen:TMT brazilian:BRL korean:KRW,KPW african:ZAR,XAF,XOF peruvian:PEN romanian:RON moldovan:MDL bulgarian:BGN vietnamese:VND
		bangladeshi:BDT georgian:GEL armenian:AMD albanian:ALL lao:LAK botswana:BWP rican:CRC nicaraguan:NIO paraguayan:PYG venezuelan:VES
		uzbek,uzbekistani:UZS kyrgyz,kyrgyzstani:KGS samoan:WST bosnian,convertible:BAM afghan:AFN leonean:SLE lesotho:LSL`)
	// legalForms end the name of a company, as in "Sterling Ltd", and have no other meaning.
	legalForms = strings.Fields("ltd llc llp plc gmbh bv oy pty sons brothers")
	// companyWords name a company before a legal form. Alone they can name a department, as in "Euro Engineering Salaries".
	companyWords = strings.Fields(`company group partners associates logistics industries enterprises ventures systems solutions technologies software consulting construction engineering
		manufacturing motors foods pharma healthcare hospital hotel hotels stores shop general tree academy school university foundation media`)
	// ambiguousLegalForm matches the legal forms that can also start a term, such as "INC VAT", "Limited-Term" or "CO2", where they
	// end a name: at most one word before another legal form, or with nothing but "payroll" and a date up to the end of the phrase.
	ambiguousLegalForm = regexp.MustCompile(`(?:\bH(?i:oldings) +\p{Lu}\pL* +)?(?:` + ambiguousLegalWord + ` +)*` + ambiguousLegalWord +
		`((?: +\p{Lu}\pL*)? +(?i:` + strings.Join(legalForms, "|") + `)\b|(?: +(?i:payroll))? *,|(?: +(?i:payroll|for|` + dateWord + `)\.?)*` + phraseEnd + `)`)
	titleWord = regexp.MustCompile(`(?i)u\.s\b|\pL+|[^\pL\s.]`)
)

func findCodes(codesByWord map[string][]string, word string) []string {
	word = strings.ToLower(word)
	if codes, ok := codesByWord[word]; ok {
		return codes
	}
	return codesByWord[strings.TrimSuffix(word, "s")]
}

func isCapitalized(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return unicode.IsUpper(first)
}

// namedCurrency is the name of a currency in a text, and the codes that it can mean.
type namedCurrency struct {
	text  string
	codes []string
}

// findCurrencyNames returns the currencies that text names.
func findCurrencyNames(text string) (names []namedCurrency) {
	words := titleWord.FindAllString(ambiguousLegalForm.ReplaceAllString(text, "Ltd$1"), -1)
	getWord := func(index int) string {
		if index < 0 || index >= len(words) {
			return ""
		}
		return strings.ToLower(words[index])
	}
	for index, word := range words {
		previous, next := getWord(index-1), getWord(index+1)
		countryCodes := codesByCountry[previous]
		codes := findCodes(codesByName, word)
		if codes == nil {
			codes = findCodes(codesByAmbiguousName, word)
			hasCountry := slices.ContainsFunc(countryCodes, func(code string) bool { return slices.Contains(codes, code) })
			isLast := !strings.ContainsFunc(next, unicode.IsLetter) || next == "for"
			isLabelled := previous == "in" || previous == "(" || previous == "[" || getWord(index-2) == "currency"
			if codes == nil || !hasCountry && (!isLabelled || !isLast) {
				continue
			}
		}
		switch {
		case countryCodes != nil:
			names = append(names, namedCurrency{words[index-1] + " " + word, slices.DeleteFunc(slices.Clone(codes), func(code string) bool { return !slices.Contains(countryCodes, code) })})
		case previous == "in" || !isProperName(words, index):
			names = append(names, namedCurrency{word, codes})
		}
	}
	return names
}

// isProperName reports whether the word at index is part of the name of a company, or of a person after "by".
func isProperName(words []string, index int) bool {
	if !isCapitalized(words[index]) || strings.HasSuffix(strings.ToLower(words[index]), "s") {
		return false
	}
	if index > 1 && isCapitalized(words[index-1]) && strings.EqualFold(words[index-2], "by") {
		return true
	}
	// Any word in between could describe the amounts, as in "Euro Payroll Acme GmbH".
	following := words[index+1:]
	if len(following) > 0 && following[0] == "&" {
		following = following[1:]
	}
	if len(following) > 0 && slices.Contains(companyWords, strings.ToLower(following[0])) {
		following = following[1:]
	}
	return len(following) > 0 && isCapitalized(following[0]) && slices.Contains(legalForms, strings.ToLower(following[0]))
}
